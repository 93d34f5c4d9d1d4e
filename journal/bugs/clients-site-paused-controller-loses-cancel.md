# While `slurmctld` was away, only a node's first error ended its processes
Case: `clients-site-paused-controller-loses-cancel`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Later workers got `ESTALE`, and the job completed.

**Cause.** The holder ended a job once, the automatic cache passed on one error, and only Slurm reached the script's node.

**Fix.** Each error kills the node's processes. If the cancel fails, the first host's listener kills the script, which is given 0.5 s for that.

**Test.** `TestWhileSlurmCannotCancelEachErrorKillsItsCallerAndTheFirstTheScript`. The case was right 5 times of 5.
