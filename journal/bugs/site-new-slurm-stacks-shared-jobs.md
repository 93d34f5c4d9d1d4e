# On Slurm 26.05, every job on a shared node took `/treecache`
Case: `site-new-slurm-stacks-shared-jobs`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A second user's job hid the first one's input. It was new since 3cbe8d6.

**Cause.** The prolog trusted `SLURM_JOB_OVERSUBSCRIBE=NO`, which from 26.05 most jobs have.

**Fix.** `SLURM_JOB_EXCLUSIVE` comes first where Slurm sets it. The case needs 26.05.

**Test.** `TestSlurm26TellsOfWholeNodesByAnotherVariable`. The case was right 5 times of 5.
