# An idle root node woke every 250 ms to look at its counts
Case: `stress-idle-guard-wakes`. Group: `later`. Status: fixed.

**Reopened.** The case passes at ee62eeb2 and fails at 8ed54833, in both of two runs. The cause is the fix of [`tools-report-forgets-storage-load`](tools-report-forgets-storage-load.md): a node that is or was the root saves its counts every 250 ms. With that interval at an hour, the cache process wakes 5 times a second, and not 31.
So only those nodes paid, and the case has just one node.

**Fix.** Once the counts stand still, the saver sleeps until a fetch begins or ends, or another node's request has been served. So a process that is killed can also lose the counts of slow fetches that are under way.
On a busy machine the cache process woke 44 times a second before, and 16 in each of three runs after, in which the case was right. With the interval at an hour it woke 15 times.

**What is left.** It once woke only 4 times a second. `strace` shows a look at the disk's free space each second, and a slower heartbeat. Neither was changed.

**Tests.** `TestAnIdleNodeDoesNotWakeToSaveItsLoad`, seen to fail without the fix, and `TestARootSavesTheLoadOfAFetchThatFollowsAPause`, seen to fail if nothing wakes the saver.

**Wrong guess.** The cache process's watch over the node's other processes. Without it, the rate is the same.


