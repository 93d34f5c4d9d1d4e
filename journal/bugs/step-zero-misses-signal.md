# `scancel --signal JOB.0` reaches the cache's step, and not the ranks

Case: `step-zero-misses-signal`. Status: open.

**How it showed.** A script asked its first step for a checkpoint by that step's number. No rank got the signal, and the job exited 0.

**Cause.** With no privilege, a step is the one way to start a process on a job's other nodes that every Slurm centre allows. The controller numbers steps in order, and `srun` cannot choose a number. The cache must run before the ranks, so it takes the first.

**Why it is a limit.** These were reasoned through, and not built.

| option | why not |
|---|---|
| the cache passes the signal on | `scancel --signal JOB` gives the cache the same signal, and ranks would then get it twice. Nor would it mend `JOB.1`, which reaches the wrong step |
| start the cache inside the ranks' own step | it would end with that step, and be missing on the nodes that the step leaves out |
| start it by `ssh` | many centres allow none, and it would be outside the job's limits at others |
| refuse | the signal comes later, from another command |

**Runs.** The script shows the bug with no installation, and at a site on shared nodes. With `/treecache` it is right, since the listeners start the cache (one run each).

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
