# A script's `mpirun.openmpi` was not wrapped

Case: `clients4-suffixed-launcher-in-script`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Under `--in-place`, its rank on another host read new bytes, and the job exited 0.

**Cause.** The shims had a shorter list of launchers than the reader of lines.

**Fix.** They share one.

**Test.** `TestAScriptsLauncherIsWrappedByEachOfItsNames`, seen to fail.

**Tried and wrong.** Nothing else was tried.
