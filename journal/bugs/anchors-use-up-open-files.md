# A user's other nodes keep a launch from starting, with "too many references: cannot splice"
Case: `anchors-use-up-open-files`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The message named no limit.

**Cause.** Linux counts all of a user's queued descriptors against the limit on open files.

**Fix.** The error says so, and names `ulimit -Hn`. The note that a limit of 96 passes the check was not followed up.

**Test.** `TestTooManyQueuedDescriptorsNameTheLimit` failed without the fix. The case is right 5 of 5.
