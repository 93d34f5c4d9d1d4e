# How does a centre see its jobs' caches?

A job's own cache has no command that could print a report, and `status` needed a directory that only the launch knew. A centre could set defaults only by a modulefile, which that cache ignored.

## The record

Slurm kills all that is in a job's cgroup before the epilog, the caches too. So nothing can gather totals at the end.

| option | verdict |
|---|---|
| each host writes its own counts | 9,600 files a job, on the storage that we are to spare |
| root writes the record | Users could not forge it. But root would parse what a user wrote, and touch storage, and the design bars both |
| keep the caches outside the job's cgroup | They would escape its limits |
| **the first host's listener keeps a draft, which the user's last process there publishes** | Kept. A job's own cache can lack its last moments |

Only the last was built. A gathering wakes every node once, so they come 1 s and 1 ms a node apart, and thin out to one a minute. Its cost at 9,600 nodes has not been measured.

An error ends a job too soon for the next gathering. So whoever ends it sends the reason to the first host, at its turn to call the scheduler.

My first note to that listener was a pointer to a string. `gob` drops one that points to "", so a `run`'s last totals never came, which the test showed.

## Status by number

A login node has neither the job's key nor the secret. `srun --overlap` would reach a node everywhere, but takes a step number, which the cache promises not to do. So it goes by `ssh`, and names the `srun` line if that fails.
Root does not read the job's key or talk to its listener. It takes the owner from a file's uid, and has a process of that user ask.
