# `snapshot save --public=false` published the new version all the same
Case: `truth-public-false-stays-public`. Group: `strangers`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Another user could read it.

**Cause.** False was taken for not given.

**Fix.** It saves a private version. An empty `--group`, which was ignored in the same way, is refused.

**Cost.** None.

**Test.** `TestASnapshotIsSharedWithoutItsHistoryAndCanBeMadePrivateAgain`. Each failed without the fix.
