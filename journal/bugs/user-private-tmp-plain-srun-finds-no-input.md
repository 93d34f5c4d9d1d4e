# Where each step has its own mount namespace, a process that is not wrapped finds nothing under the prefix, and the job exits 0
Case: `user-private-tmp-plain-srun-finds-no-input`. Group: `past-the-cache`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** The ranks of a plain `srun` got `ELOOP`, took it for no input, and the job exited 0.

**Fixed in part.** [The script that starts the cache now sees it](one-node-script-loses-prefix.md). The case's plain `srun` still does not.

**Why it stayed open.** Two more ways were reasoned about, and not built. Access times under the bare mount point would also show Slurm's own `chdir` and the library search of `mpirun`'s daemons, and so fail right jobs. An exported `SLURM_TASK_PROLOG` could mount the prefix in each step, but would replace the user's own, and break later jobs that inherit it.

**Refused since.** `start` and shell scripts [are refused there](../scripts.md). [A rank's own `srun`](rank-srun-private-tmp-finds-no-input.md) remains.

**Test.** `TestWhereStepsHaveTheirOwnMountsAScriptIsRefusedAndOneProcessIsNot`.
