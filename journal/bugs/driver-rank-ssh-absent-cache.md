# A worker that a rank starts by ssh, on a host with no cache, is told that the input does not exist, and the job exits 0

Case: `driver-rank-ssh-absent-cache`. Section: 6. Status: fixed.

**Found by** the model that fixed [the form with `srun`](steps2-driver-rank-absent-cache.md).

**How it showed.** One wrapped rank started a worker on every node by `ssh`. That on a host with a full `/tmp` found no files.

**Cause.** Such a worker meets no process of ours, and takes no step's number. By the code, the same holds under PBS, for a worker that comes before a late host's cache,
and for a single `srun` under an `mpirun` that needed no step of its own.

**Fix.** The other workers give it away: they read through the cache on hosts that never had a wrapped rank. If a host is silent, has no cache, or joined late and had no rank,
the launcher gathers each node's counts at the end. With such a reader, or no answer, the job is judged as a script's is.
That needs no Slurm. It costs a job with such a host one survey, of up to 10 s, and from a login node one step.
A good job now fails if it sends workers to some hosts and leaves out the one with no cache. So does one whose launcher itself reads through the cache on a host with no rank, as `srun -i` can. Before Linux 5.3 a host tells of no rank, so any job that reads and leaves one out fails.
[A worker with no fellows](lone-worker-absent-cache.md) still goes unnoticed.

**Test.** `TestAHostWithNoCacheFailsOnlyAJobThatMayHaveSentWorkersThere` and `TestALateHostFailsAJobWhoseWorkerCameBeforeItsCache`, seen to fail. Each also has jobs that must pass.

**Tried and wrong.** To fail every job that has such a host would give an error for a fault elsewhere. An earlier guess was that the launch cannot tell the two kinds of job apart: it looked only at the host with no cache.
