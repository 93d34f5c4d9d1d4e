# After `start`, a bare srun's rank on a late host found no input
Case: `clients-late-host-bare-srun-finds-nothing`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** One of three ranks got `ENOENT`, and `stop` exited 0.

**Cause.** `start` returned 2 s after most hosts were ready, and only wrapped ranks wait for theirs.

**Fix.** `start` waits up to 25 s for every host that may still come. `stop` fails if one joined later, or is up and never joined. So a dead host delays `start`, and a host with a full disk fails `stop` even if no step used it.
The same holds for `run` with a script, which may launch by full path or by ssh.

**Test.** `TestStepsThatAreNotWrappedFindALateHostReady` and `TestAHostWithNoCacheFailsAJobWhoseStepsAreNotWrapped`, seen to fail without the fix.

**Tried and wrong.** I rejected shims on the `PATH` that `start` exports: bash remembers where it found `srun`, and would not find it after `stop`.
