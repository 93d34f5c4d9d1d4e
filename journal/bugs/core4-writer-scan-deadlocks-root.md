# The root's search for writers can wait for a rank that waits for the root
Case: `core4-writer-scan-deadlocks-root`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** On one machine's own disk, an input file was open for writing, and a rank called `mprotect` on a locked private mapping of it. Its read gave `EIO` after 25 s, and the job failed.

**Cause.** For a local file that is open for writing, the root reads every process's `/proc/PID/maps`. That needs the process's mmap lock, which this rank holds while it waits for its read.

**Fix.** On ext4, XFS and Btrfs the root searches once for each open handle, as it proves the file's entry. A rank needs that entry to open the file, before it takes any lock. A mapping that is made later stamps the file at its first store, which the stat after each read sees.

**Test.** `TestALaterMappingIsSoughtOnlyWhereItsStoreMayLeaveNoStamp`, seen to fail without the fix. The case was right in 5 of 5 runs. Both ran on ext4; XFS and Btrfs were not run.

**What is left.** [Other file systems, and a handle that the root has lost](writer-scan-deadlocks-on-tmpfs.md).

**Not built.** To pass over a process that does not answer would admit a file that this very process has mapped for writing, and so turn a loud error into [new bytes](mixed_versions.md).
