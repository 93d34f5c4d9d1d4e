# `run` dropped ALRM, URG and XCPU, and died of RTMIN
Case: none. Section: 7. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Only six signals were passed on, and SIGRTMIN to the job killed `run`.

**Cause.** The list was fixed. Go sends itself SIGURG, and cannot catch SIGRTMIN.

**Fix.** All that can be caught are passed on, but for those of job control and those that a process's own children and writes raise. `run` starts itself again with Go's use of SIGURG turned off, which costs one exec. It ignores SIGRTMIN, which so reaches the command when it is sent to the group or the job. See `signals-that-go-keeps.md` for the rest.

**Test.** `TestTheCommandGetsEachSignalOnce`, seen to fail without the fix.
