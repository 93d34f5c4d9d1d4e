# A batch job of one node can no longer read its script's own mount through the cache
Case: `site-one-node-misses-own-mount`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error. NEW: 3cbe8d6 is right.
- Promise: B9 (a prefix is all that a job needs); a right job that ran in the last release now fails.
- Trigger: no fault. The script mounts its data by FUSE and calls `treecache run` with no srun, where each step has its own mount namespace (CENTRE=private-tmp).
- Shows: EIO, "the job's fuse storage at ... is not mounted". 3 of 3 (24.11 twice, 22.05 once). The control and 3cbe8d6 read the file. Seen too, at a plain centre: a bind made inside `unshare -Urm` gives the same (24.11), and on 22.05 a launch in there fails with srun's "Invalid user id" (once).
- Cause (from the code): 9d537783 removed `slurm.alone` (internal/launch/slurm.go), so the cache runs in a step, outside the script's namespace.
- A fix to try: on one node, stay in the batch step if a step lacks the launcher's storage mounts, or cannot be made.
