# One `fcntl` lock took over 30 s, since it swept the table of locks in quadratic time

Case: `lock-sweep-passes-deadline`. Status: fixed.

**Found by** an independent tester (a model). It came with cdac376e, and was never released.

**How it showed.** A rank in a PID namespace of its own held locks on thousands of files. Lock 1,024 took 7.6 s, and lock 2,048 took 31 s.

**Cause.** The sweep ran inside the caller's request. For each lock it looked through all processes, and then through all of the holder's descriptors.

**Fix.** The sweep runs in the background. It and `F_GETLK` look through the processes once, and through each holder's descriptors once. The slowest of 8,200 locks then took under 1 s.

**Test.** `TestAProcessesDescriptorsAreListedOnce`. No test covers the sweep being in the background, since tests assert no speed.
