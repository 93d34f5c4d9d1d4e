# At a centre, a job can meet the mounts of one that is suspended, or whose epilog its node missed

Case: `centre-other-jobs-mount`. Section: 6. Status: open.

**Found by** an independent tester (a model) of a centre's installation.

**How it showed.** After `scontrol suspend`, another user's job on shared nodes got `EACCES` under `/treecache`, and any job got it under the first one's cover. So did the first job, if it resumed while the second was suspended.
In one try of four, a job on shared nodes also got it 5 s after its node, which had been cut off during another job, was put back in service.

**Cause.** A job's mounts are in the machine's namespace, and stay as long as its extern step does.

**In part.** A job that `slurm.conf` lets be suspended [gets no holder](../holder.md#suspension).

**Why it stays.** One path in one mount namespace shows one mount, and the kernel refuses another user [before any request is made](centre-other-group.md). Slurm runs no hook on a node when it suspends or resumes a job, so nothing can change the mounts over in time.

| what the second job's prolog could do | result |
|---|---|
| mount storage over the first job's prefix | Tried by hand. The second job read its input. The first, once resumed, read `content` and then `changed` from one file. |
| remove the first job's mounts | Not tried: the same, and the prolog can run before Slurm has stopped that job. |
| cancel either job | Not built. One loses work that staff meant to keep, and the other may never use the cache. |

A mount namespace for each job would end it. That takes a Slurm plugin, which the design rules out, and `ssh` logins would be outside it.

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
