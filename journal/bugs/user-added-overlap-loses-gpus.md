# The `--overlap` that `treecache run` adds takes GPUs away from the ranks
Case: `user-added-overlap-loses-gpus`. Group: `past-the-cache`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** A rank had one GPU in place of two, and the job exited 0.

**Cause.** Slurm shares out `--gpus` differently for a step with `--overlap`.

**Fix.** On several nodes, a line that would need both is refused with "give srun --ntasks".

**Cost.** So is one that would have kept its GPUs.

**Test.** New rows of `TestOnlyALineThatSlurmWouldHoldGainsACount`. The case's own script counts a refusal as the bug, so it still fails. A copy that follows the advice keeps the GPUs 5 of 5, and fails on 3cbe8d6.
