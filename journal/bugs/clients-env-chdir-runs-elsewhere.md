# `treecache run -- env -C DIR srun ...` starts the ranks in another directory, where they read other input, and exits 0
Case: `clients-env-chdir-runs-elsewhere`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Ranks read the input of another directory, and exited 0.

**Cause.** The wrapper was given treecache's own working directory.

**Fix.** It follows `env -C` and `SLURM_REMOTE_CWD`. A `--chdir` after `--multi-prog` is now seen too.

**Test.** `TestRanksStartWhereEnvOrSlurmsVariableSays` failed without the fix. The case is right 5 of 5.
