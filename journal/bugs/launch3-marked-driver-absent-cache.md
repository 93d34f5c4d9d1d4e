# A driver's own `srun` is not counted under a bare `{treecache-exec}`, or with `--hosts`

Case: `launch3-marked-driver-absent-cache`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A worker on a host with no cache found no input, and the job exited 0.

**Cause.** [The count of steps](steps2-driver-rank-absent-cache.md) allows one for the line, though this one starts none, and is made only if Slurm gave the hosts.

**Fix.** None was tried, for lack of time.
