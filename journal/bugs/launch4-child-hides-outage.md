# A process that a job left running turned an outage above its tree in place into exit 0

Case: `launch4-child-hides-outage`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** Storage failed for 7 s, and Python imported the next match on its path. The rank had left `sleep 20 &`, and `run` exited 0.

**Cause.** A node told of an outage only as it ended. A job that leaves a rank running is judged while its nodes are still up. For a while, so was one that left [a rank's child](clients4-child-loses-cache.md).

**Fix.** The node tells at once, as of any other error. Such a job waits 2 s for what it has left, which is longer than a turn, so storage is still asked after the command's end.
The cost: an outage that is seen while other hosts are starting now ends the launch there, where the job used to run and then fail.

**Test.** `TestAJobFailsIfStorageHasFailedAboveItsTreeInPlace/and_a_rank_is_left_running`, seen to fail.

**Tried and wrong.** The test's first rank ended with a `read` that failed, so the job exited 1 with no fix too.
