# `sbatch --input=/treecache/...` failed the job with no output file and no message
Case: `reports-stdin-under-prefix-fails-job`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** As the title says. `srun --input=/treecache/.../in%t` started no rank, and exited 0 on Slurm 22.05.

**Cause.** `slurmstepd` opens the file while its real user is root, whom a mount with no `allow_other` keeps out.

**Fix.** Such a job or step still cannot run, but it fails, says why, and says what to type. The prolog writes that in the job's output, and the `SrunProlog` refuses the step.

**Test.** `TestAJobIsToldThatSlurmCannotOpenItsInput` failed without the fix. The case was right 5 times of 5 on 24.11, with its line removed that accepts a mention in the manual.
