# A step whose directory came from `SLURM_WORKING_DIR` ran in `/tmp`
Case: `site-working-dir-variable-runs-step-in-tmp`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Its ranks found no input, and the job completed.

**Cause.** treecache knew only `SLURM_REMOTE_CWD`.

**Fix.** One function reads both, for the prolog, for `run` and for advice. On Slurm 22.05 and 24.11, `SLURM_WORKING_DIR` outranks the other, even if it is empty.

**Test.** Two lines of `TestRanksStartWhereEnvOrSlurmsVariableSays`. The case was right 5 times of 5.
