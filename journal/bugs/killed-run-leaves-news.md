# A killed `run` left a directory of news that nobody would ask for
Case: none. Section: 11. Status: fixed.

**Found by** a test, `TestACommandEndsWithARunThatIsKilled`, which timed out now and then.

**How it showed.** Beside the launcher's own directory, one that ends in `-news` stayed in `--tmp-dir`.

**Cause.** An agent that cannot tell the launcher that its ranks have ended keeps that news in a file. The test passed only if the rank ended before Linux had closed the dying launcher's pipe.

**Fix.** An agent whose parent is the launcher keeps no news, since its way there ends only with the launcher. Others cannot tell a dead launcher from a lost connection, and a later launch sweeps theirs.

**Test.** `TestAKilledRunLeavesNoNewsThatNobodyWillAskFor`, whose rank outlasts the launcher, seen to fail without the fix.
