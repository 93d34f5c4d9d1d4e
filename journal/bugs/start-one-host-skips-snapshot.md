# A node that could not serve a snapshot in place gave its ranks live storage
Case: `start-one-host-skips-snapshot`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** One rank of four read `new`, with no message.

**Cause.** Each host dropped `InPlace` by itself.

**Fix.** Hosts tell the launcher, which decides for all. With a snapshot, a host that cannot do as the others fails.

**Test.** `TestAHostThatCannotServeASnapshotInPlaceGivesNoRankLiveStorage`. The case was right 5 times of 5.
