# Under the freezer of cgroup v1, with a mount for each step, only one step's read ends

Case: `watch4-v1-second-step-hangs`. Section: 12. Status: fixed.

**Found by** an independent tester (a model) of the fixes to watchers, frozen nodes and populating calls.

**How it showed.** Of three steps that read on a frozen node, two still waited after 60 s.

**Cause.** The first watcher to act killed the others, and then aborted only the mount that it could see.

**Fix.** A watcher that aborts its mount spares the others, and each aborts its own.

**Test.** `TestTheOlderFreezerEndsTheReadOfEachStepThatHasAMountOfItsOwn`, seen to fail.
