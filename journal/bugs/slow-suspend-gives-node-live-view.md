# If a preempted job was slow to suspend, one node of the urgent job read live storage

Case: `slow-suspend-gives-node-live-view`. Status: fixed.

**Found by** an independent tester (a model) of the fixes for a job's end.

**How it showed.** Slurm took over 10 s to suspend 48 steps. The urgent job read two versions of a file, and exited 0.

**Cause.** [The first fix](preempted-job-loses-files.md), c191ecff, let a prolog give up alone after 10 s and mount nothing.

**Fix.** It waits for as long as processes keep stopping, within Slurm's limit for a prolog. If none has for 10 s, it cancels the job, so no node is left without the mount.

**Test.** `TestAJobWaitsWhileItsNeighbourIsStoppingAndIsCancelledIfThatNeverDoes`.
