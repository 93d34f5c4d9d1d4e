# At a site, a frozen job's plain `srun` ran live code under `/treecache`
Case: `frozen-job-on-shared-node-runs-live`. Group: `records`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** On shared nodes, a job that put `/treecache/ENV/bin` on `PATH` ran a package that was installed after its submission, and exited 0. So did a job with whole nodes that sourced `/treecache/ENV/bin/activate`.

**Cause.** On shared nodes the prefix is storage itself, for all jobs at once. And `activate` puts the ordinary path on `PATH`.

**Fix.** Neither can be served without a mount namespace for the job. So `srun`'s prolog cancels a frozen job whose step names the prefix and would run live code, and says what to type. That costs one `squeue` for each such step on shared nodes, also in ordinary jobs.

**What is left.** No hook runs for a command that the script starts without `srun`, or for an `srun` with its own `--prolog`. The prolog also does not see a program that a wrapper finds on `PATH`, and lets the step go if it cannot read the job's record. Those stay live, as the manual says of all that runs without `treecache run`.

**Test.** `TestAtASiteABareStepOfAFrozenJobRunsNoLiveCodeByThePrefix`.
