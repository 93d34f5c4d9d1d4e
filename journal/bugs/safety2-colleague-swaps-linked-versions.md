# A job ran the version that a colleague had put in a linked `FILE.versions`
Case: `safety2-colleague-swaps-linked-versions`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the fixes for saving snapshots.

**How it showed.** FILE was in a private home, and its versions in a group-writable project directory. The colleague replaced one.

**Cause.** A save checked the directory's owner but not its mode, and a launch compared owners only in a sticky directory.

**Fix.** A save refuses a directory that others can write, and a launch a version or directory of a third user's. Both are skipped only where others can replace FILE itself.

**Test.** `TestVersionsAreNotKeptWhereOthersCouldReplaceThem`, `TestALinkMustLeadToItsMakersVersion`, seen to fail without the fix.
