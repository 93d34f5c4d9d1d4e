# The root handed over only to its two standbys, so three failed mounts stopped a job of any size
Case: `recovery-standbys-without-storage`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** The mounts of the root and both standbys hung. All 7 other nodes got `EIO`.

**Cause.** `findHeir` asked only the standbys, and `Transfer` accepted nobody else.

**Fix.** If no standby passes, the root asks four other voters at random, again and again, from those that it sends the ledger to. That is every node of a job of up to 24, and otherwise the tree's top row of 24, which is spread over the job. If all of their mounts fail too, the root stays. An outage of storage costs up to four more checkups at a time, whatever the job's size.

**Test.** `TestASuccessorIsFoundWhenBothStandbysLackTheMount` and `TestABusyLeaderTransfersToAVoterThatIsNoStandby`, seen to fail without the fix.
