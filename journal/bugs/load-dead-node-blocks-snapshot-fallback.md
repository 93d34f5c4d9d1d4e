# With one node down, each file that a large snapshot must take from storage waits 20 s, and larger reads give EIO
Case: `load-dead-node-blocks-snapshot-fallback`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A snapshot was larger than the caches, and a node had died. Each file whose chunk had no fetch left took 20 s, and a read of two such chunks failed.

**Cause.** The root searched for 20 s whenever a node was silent, and the reader tried the live file only afterwards.

**Fix.** In a crowded job the root answers after one search for a snapshot's range, with `ErrOutOfReach`. A file's reader then tries the live file. If that has changed or gone, it asks again until its deadline, as every other reader of the snapshot does. Only to stop waiting would have turned a holder's short pause into an error.

**Test.** `TestOnlyASnapshotsReaderIsLeftToWaitForASilentNode`, `TestOnlyAReaderWithNoOtherSourceWaitsForAnItemThatIsOutOfReach` and `TestAFileThatIsGoneFromStorageWaitsForARangeThatIsOutOfReach`. The case is right 5 of 5.

**Cost.** While the holder of such a range pauses, its files come from storage. If storage stalls then too, the read waits for storage and not for the holder.
