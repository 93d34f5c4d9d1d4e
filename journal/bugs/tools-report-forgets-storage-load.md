# After the root's cache process restarted, the report said that storage had served 0 B
Case: `tools-report-forgets-storage-load`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Ranks got 17 MiB "for 0 B and 0 calls to storage".

**Cause.** The counters began again with the process.

**Fix.** A node that is or was the root saves them in `job/legacy`, every 250 ms while they change, and the next process adds them to its own.

**Test.** `TestTheLoadOnStorageOutlivesACacheProcess`. The case is right 5 of 5.

**Cost.** A killed process's last 250 ms go uncounted, and so may its fetches under way. Those nodes at first [woke four times a second](stress-idle-guard-wakes.md).
