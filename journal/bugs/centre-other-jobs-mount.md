# At a centre, a job can meet the mounts of one that is suspended, or whose epilog its node missed

Case: `centre-other-jobs-mount`. Section: 6. Status: open.

**Found by** an independent tester (a model) of a centre's installation.

**How it showed.** After `scontrol suspend`, another user's job on shared nodes got `EACCES` under `/treecache`, and any job got it under the first one's cover. So did the first job, if it resumed while the second was suspended.
In one try of four, a job on shared nodes also got it 5 s after its node, which had been cut off during another job, was put back in service.

**Cause.** A job's mounts are in the machine's namespace, and stay as long as its extern step does.

**Fix.** Only for suspension that `slurm.conf` declares: [such a job gets no holder](../holder.md#suspension).
A prolog could also clear away any other job that is not suspended just then. But it can run before Slurm has stopped that job, which would then resume on live storage.
