# A reader that `/proc` hides stayed stopped for ever, if the mount process died while testing it

Case: `hidden-reader-stays-stopped`. Section: 10. Status: fixed.

**Found by** the author of [the test by `SIGSTOP`](steps3-populate-still-hangs.md), as a cost of it. An independent tester (a model) showed it on real processes.

**How it showed.** A rank had eight failed reads and was stopped. The mount process was killed and replaced, and 40 s later the rank was still stopped.

**Cause.** Only the process that had sent `SIGSTOP` knew that `SIGCONT` was due.

**Fix.** It first opens a pipe for which the kernel sends the thread `SIGCONT` when an end is closed, as its death does.

**Test.** `TestAHiddenReaderGoesOnIfTheMountProcessThatStoppedItDies`.
