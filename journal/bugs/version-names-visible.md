# After one save with `--group`, anybody could list all versions
Case: `version-names-visible`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `ls` of `FILE.versions` worked for a user outside the group.

**Cause.** Sharing opened the directory for reading as well as searching.

**Fix.** It gives only the right to search.

**Cost.** Colleagues cannot list the versions either.

**Test.** `TestASnapshotIsSharedWithoutItsHistoryAndCanBeMadePrivateAgain`. Each failed without the fix.

**Runs.** The case is right 5 of 5.
