# Under `salloc`, `{treecache}` in `PATH` stops a launcher behind `timeout` whose line has a program before the mark

Case: `launch3-salloc-mark-stops-launcher`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes, and another as `watch3-salloc-mark-launcher-not-found`.

**How it showed.** `timeout 60 srun ./select_gpu {treecache-exec} app` exits 126.

**Cause.** That program [needs the prefix](steps3-program-before-mark-runs-other-code.md) in its `PATH`, and on a login node the prefix ends a search with `ELOOP`. This is what is left of [an older bug](steps2-salloc-search-path-fails.md).

**Fix.** On such a machine, if `PATH` has the mark, `run` puts itself between `timeout` and the launcher. It seeks the launcher by the real directories, and only then fills in `PATH`. That costs one exec.
It also mends what was left of [another bug](launch3-prefix-path-runs-other-launcher.md): there `run` passed over an environment's own `mpirun`, and ran the system's.

**Test.** `TestALoginNodeSeeksTheLauncherOnStorageIfPathHasThePrefix`, seen to fail.

**Tried and wrong.** To give the launcher's whole path was dropped unbuilt. Open MPI takes that for `--prefix`, and puts the directory first on its ranks' `PATH`.
