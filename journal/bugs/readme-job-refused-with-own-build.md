# At a site, the README's first job was refused if the user had built treecache
Case: `readme-job-refused-with-own-build`. Group: `first-week`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A user in two groups got "this launch does without /treecache: add --in-place ENV".

**Cause.** The plan counted on `/treecache`, and put the snapshot in place. The launch then gave the prefix up.

**Fix.** A launch that would be refused for that is planned again, without counting on the prefix. Nothing has started by then. The prefix is not taken before the plan, because the claim's tenancy lists the covers, which only the plan knows.

**Cost.** Such a launch prints its plan twice, and its launcher reads the few files of the search twice.

**Test.** `TestFrozenLaunchesThatDoNotGetTheCentresPrefixRunByTheirOwn`, which failed without the fix. The case was right 5 times of 5. The test loses the prefix by `sg`, and the case by another build.
