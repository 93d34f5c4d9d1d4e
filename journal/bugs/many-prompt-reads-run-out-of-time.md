# Since 644a9401, a rank that reads small neighbouring records from healthy storage gets EIO after 26 s, if /proc does not show where its call began
Case: `many-prompt-reads-run-out-of-time`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A regression: a right job fails with no fault. **Promise.** C10, C11.

**Trigger.** The job is full and fetches single pages. A rank with read-ahead off (`FADV_RANDOM`, `MADV_RANDOM`) reads records of 4 KiB in order, and works 0.15 s on each. It is not dumpable, or it uses `splice`. By the code, io_uring, AIO and any machine whose `ptrace_scope` hides `/proc/PID/syscall` are alike (not run).

**How it shows.** After 26.3 s, a call that has taken 3 ms gives `EIO`, "did not arrive in time". Hidden `pread`, hidden `mmap` and visible `splice` each failed 2 of 2, and each was right 2 of 2 with 8ddf5a4e. A visible `pread` is right, and so is each with read-ahead on.

**Cause.** `addBrief` keeps every read that waited at all. `ownCallStart` takes an unknown call for 1 MiB long, and `callBegan` bridges gaps of 2 s. So 256 separate calls count as one, with the rank's own work between them as waiting.

**Fix.** Short waits add up only among the requests of one call, whose range `/proc` has shown.

**Test.** `TestSmallReadsWithWorkBetweenThemDoNotAddUp`. The case is right 5 of 5, and each of its other ways once.

**Cost.** A hidden call of many short waits can still pass the deadline.
