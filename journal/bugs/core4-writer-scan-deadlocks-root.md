# The root's search for writers can wait for a rank that waits for the root

Case: `core4-writer-scan-deadlocks-root`. Section: 3. Status: open.

**Found by** an independent tester (a model) of the core.

**How it showed.** On one machine's own disk, an input file was open for writing, and a rank called `mprotect` on a locked private mapping of it. Its read gave `EIO` after 25 s, and the job failed.

**Cause.** For a local file that is open for writing, the root reads every process's `/proc/PID/maps`. That needs the process's mmap lock, which this rank holds while it waits for its read.

**Fix.** None was built.

**Test.** None.

**Tried and wrong.** Two ways were thought through. To pass over a process that does not answer would admit a file that this very process has mapped for writing, and so turn a loud error into
[new bytes](mixed_versions.md). To refuse the file at once would fail the same job sooner, and also those that now only wait a moment for the lock.
