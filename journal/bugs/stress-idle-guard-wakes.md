# An idle cache process wakes about 25 times a second, and not 4
Case: `stress-idle-guard-wakes`. Group: `later`. Status: open.

**Reopened.** The case passes at ee62eeb2 and fails at 8ed54833, in both of two runs. The cause is the fix of [`tools-report-forgets-storage-load`](tools-report-forgets-storage-load.md): a node that is or was the root saves its counts every 250 ms. With that interval at an hour, the cache process wakes 5 times a second, and not 31.
So only those nodes pay, and the case has just one node. The fix stays, since a wrong report is worse, and no one place sees all calls to storage and could wake the saver.

**Wrong guess.** The cache process's watch over the node's other processes. Without it, the rate is the same.


