# A frozen job that copied its own code was killed for another job's `slurm-N.out`

Case: `frozen-code-holds-growing-log`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `shutil.copytree` of the directory of `__file__` got `ESTALE` for that log.

**Cause.** The logs of running jobs were left live because they grow, and were then listed in the frozen directory.

**Fix.** A file that the scheduler names as a running job's output is not listed. It is still found by name, so it never looks missing to a program that asks for it. A file that only has such a name is listed.

**Test.** `TestFrozenCodeDoesNotListTheLogOfARunningJob`.
