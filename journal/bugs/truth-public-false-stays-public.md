# `snapshot save --public=false` published the new version all the same
Case: `truth-public-false-stays-public`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Another user could read it.

**Cause.** False was taken for not given.

**Fix.** It saves a private version. An empty `--group`, which was ignored in the same way, is refused.

**Cost.** None.

**Test.** `TestASnapshotIsSharedWithoutItsHistoryAndCanBeMadePrivateAgain`. Each failed without the fix.

**Runs.** The case is right 5 of 5.
