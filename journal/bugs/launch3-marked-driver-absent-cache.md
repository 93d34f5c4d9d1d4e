# A driver's own `srun` is not counted under a bare `{treecache-exec}`, or with `--hosts`

Case: `launch3-marked-driver-absent-cache`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A worker on a host with no cache found no input, and the job exited 0.

**Cause.** [The count of steps](steps2-driver-rank-absent-cache.md) allows one for the line, though this one starts none, and is made only if Slurm gave the hosts.

**Fix.** A line that begins with the mark is allowed no step. With `--hosts` there is still no count, but [the workers' reads elsewhere](driver-rank-ssh-absent-cache.md) now show them.

**Test.** `TestAHostWithNoCacheFailsOnlyAJobThatMayHaveSentWorkersThere`, seen to fail.

**Tried and wrong.** To allow no step whenever the launcher is unknown was dropped unbuilt: a centre's own launcher may call `srun`, and good jobs would fail.
