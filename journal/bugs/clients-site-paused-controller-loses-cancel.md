# While `slurmctld` is away, only a node's first error ends its processes
Case: `clients-site-paused-controller-loses-cancel`. Group: `verdict`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Later workers get `ESTALE`, and the job completes if its script ends before the cancel is tried again.

**Cause.** The holder ends a job once, the automatic cache passes on one error, and only Slurm reaches the script's node.

**Fix.** Not tried, for lack of time. Each later error should kill the node's processes again, and the first host's listener should be told to kill the script.

**Test.** `testbed/known/testdata/clients-site-paused-controller-loses-cancel.sh` shows it.
