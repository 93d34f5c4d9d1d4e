# After a mount process was replaced, the report turned "served only PART" into `served: true`
Case: `tools-report-says-served-after-new-mount`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The rows `bypassed` and `writes` and the paths of errors were gone, and no fault was shown.

**Cause.** A new front inherited only the mount's sums.

**Fix.** The supervisor keeps a file in memory (`job/legacy`). A front saves its report there whenever a list grows, and the next begins from that. The report also counts `mount_restarts`.

**Test.** `TestTheReportOutlivesItsMountProcess` checks `bypassed` and the count; no test checks the other two lists. `TestOnlyAWholeNoteReplacesTheLast`. The case is right 5 of 5.

**Cost.** One more open file for each node. A killed front takes with it the `hits`, `waits` and `wait_seconds` since its last save. Where two fronts saw the same tree read, the larger count is shown.
