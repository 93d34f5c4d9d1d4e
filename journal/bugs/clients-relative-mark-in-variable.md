# A relative path after `{treecache}` in an exported variable is accepted, so ranks find no input and the job exits 0
Case: `clients-relative-mark-in-variable`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Ranks found 0 of 3 files.

**Cause.** Only the command of a new launch was checked.

**Fix.** Variables are checked too, and so is every step on a running cache.

**Test.** `TestARelativePathAfterTheMarkIsRefusedInVariablesAndSteps` failed without the fix. The case is right 5 of 5.

**Cost.** A variable that no rank uses is refused too, since nothing shows that it is unused. The message names it.
