# `$(command -v mpirun)` ran the MPI that the script had unloaded
Case: `launch2-shim-runs-unloaded-launcher`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The old launcher ran, and the job exited 0.

**Cause.** The fix for scripts that pass on only part of their environment had any shim that was called by its path run the launcher of the job's start.

**Fix.** It does that only if the shims are no longer on `PATH`, and otherwise searches what is left of that. A path that the script looked up before it changed `PATH` then gives the newer launcher, as it did before.

**Test.** `TestAShimThatIsCalledByItsPathRunsTheLauncherThatTheScriptNowHas`, seen to fail without the fix. The case's other forms [are open](shim-hides-real-launcher.md).
