# `MAP_POPULATE` still hangs on a failing file in a process that `/proc` hides

Case: `steps3-populate-still-hangs`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes, and one of the core.

**How it showed.** A process that is not dumpable was still in `mmap` after 40 s. Yama's `ptrace_scope` may hide every process so, which was not tried.

**Cause.** [The fix](populate-hangs.md) goes by the caller's system call.

**Tried and undone.** Where the call was hidden, a thread was killed once the same page had failed for it 1,000 times in a row, with no change in its count of read and write calls.
That ended the call. But a process that is not dumpable shows no count, so [one that only read was killed too](watch4-hidden-reader-killed.md).

**Tried and wrong.** Only on paper: the kernel's retry is the same request as a program's. Reads from the page cache never reach the mount, so they cannot end a streak, and a tight loop shows neither a pause nor user time.
To kill only where the count shows, as under Yama, would still take a program that handles `SIGBUS` for one that populates.

**Fix.** After 8 failed reads, and each time that the count has doubled, a hidden thread is sent `SIGSTOP`. A reader stops as its call returns, and gets `SIGCONT` after a second with no request.
A thread that has 8 more failures meanwhile has not left the kernel, and is killed (`mount/guard/stoptest.go`). A first form stopped it for a fixed second, which would never catch a thread on a starved node.

**Test.** `TestThePopulatingCallsOfProcessesThatProcHidesEnd`. The case was right in 5 of 5 runs.

**Cost.** A hidden reader with 1,100 errors is stopped for 8 s in all. Its parent can see it stop. At first it [stayed stopped](hidden-reader-stays-stopped.md) if the mount process died in that second, and [was killed](hidden-threads-killed-for-errors.md) if several of its threads had errors.
