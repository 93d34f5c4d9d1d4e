# On a line with several programs, the second one's environment is read from storage by every node, and the report says that the cache served the job
Case: `clients-second-program-left-uncached`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** All actors ran from storage, with no notice.

**Cause.** Only the line's first program was inspected.

**Fix.** The environment of each program is cached and announced. The list of what is left on storage still goes by the first.

**Test.** `TestEachProgramOfALineHasItsEnvironmentCached` failed without the fix. The case is right 5 of 5.
