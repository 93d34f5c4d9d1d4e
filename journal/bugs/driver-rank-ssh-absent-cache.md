# A worker that a rank starts by ssh, on a host with no cache, is told that the input does not exist, and the job exits 0

Case: `driver-rank-ssh-absent-cache`. Section: 6. Status: open.

**Found by** the model that fixed [the form with `srun`](steps2-driver-rank-absent-cache.md).

**How it showed.** One wrapped rank started a worker on every node by `ssh`. That on a host with a full `/tmp` found no files.

**Cause.** Such a worker meets no process of ours, and takes no step's number. By the code, the same holds under PBS, for a worker that comes before a late host's cache,
and for a single `srun` under an `mpirun` that needed no step of its own.

**Fix.** None was built. The launch cannot tell this job from a good one that leaves the host out.

**Tried and wrong.** To fail both would give an error for a fault elsewhere.
