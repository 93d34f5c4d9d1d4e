# A script exited 0 though a step had missed its file, on a host where treecache could start nothing

Case: `unstartable-host-taken-for-down`. Section: 13. Status: open.

**Found by** an independent tester (a model), in one run of `TestStepsThatAreNotWrappedFindALateHostReady/start` that had run out of process IDs. It has no script.

**How it showed.** `start` went on without n3, where "Slurm could not start a task". The script's `/usr/bin/srun` then did start one there, which found no file under the prefix.
That step failed to launch on two other hosts. `salloc` could not reach Slurm's controller at the end, and exited 0.

**Cause.** By reading: a host is known to be up only if its agent or a shell answers. `Fleet.AskByShell` takes any shell that prints nothing for a host that is down, even if `srun` itself failed.
A host that is down, and on which no mount was used, fails no job. The code at d0525c56 also went only by what the shell printed.
The log does not show whether `stop` ran, so it is not proved that this gave the status.

This is not [the lone worker's limit](lone-worker-absent-cache.md), which needs a wrapped rank. After `start`, a host that is up without its cache should always fail the job.

**Not tried.** To believe a silent shell only if one on a host that is known to be up still answers.
