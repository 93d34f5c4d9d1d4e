# Under `salloc`, a second program of `mpirun` had a literal `{treecache}` in its search paths

Case: `launch3-second-program-runs-other-code`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** It ran the next match, and the job exited 0.

**Cause.** [A fix](steps3-program-before-mark-runs-other-code.md) looked only at the first mark.

**Fix.** The paths are left to the wrapper only if every program is that.

**Test.** `TestASecondProgramThatIsNotWrappedHasThePrefixInItsSearchPath`, seen to fail.

**Tried and wrong.** Nothing else was tried.
