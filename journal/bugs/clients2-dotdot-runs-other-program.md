# `SYMLINK/..` in a search path made ranks run another program
Case: `clients2-dotdot-runs-other-program`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of launchers and clients.

**How it showed.** With `PATH=$PWD/../bin:...` in a directory that is a symlink, the rank ran a module's program, with exit 0. Under `--software` it loaded an old library.

**Cause.** `..` was removed by the text, by Go's `exec.LookPath` and by `job.Absolute`.

**Fix.** The search of `PATH` leaves that to the kernel, and `job.Locate` reads the name before each `..`, through the cache where `--software` names it.

**Test.** `TestDotsAfterASymlinkInASearchPathLeadWhereTheKernelTakesThem`, seen to fail without the fix.
