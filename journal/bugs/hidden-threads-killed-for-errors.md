# A process that `/proc` hides was killed if several of its threads had failed reads

Case: `hidden-threads-killed-for-errors`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of [the test by `SIGSTOP`](steps3-populate-still-hangs.md), which had caused it.

**How it showed.** With `TREECACHE_PLAIN_ERRORS=1`, eight threads read a changed file by `pread` and handled each `ESTALE`. The process was killed, as one that "would have tried for ever to map" the file.

**Cause.** Each thread had its own timer. But one `SIGCONT` continues the whole process, so the other threads ran on while they counted as stopped.

**Fix.** All stopped threads go on together, once none has asked for a second. A thread that asks while it counts as stopped is stopped again, in case somebody else has continued it.

**Test.** `TestThreadsThatProcHidesOutliveTheirErrors`.
