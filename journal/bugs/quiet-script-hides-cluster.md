# A script with `#SBATCH --quiet` hid its `--clusters` from `treecache submit`
Case: `quiet-script-hides-cluster`. Group: `submit`. Status: fixed.

**Found by** a reviewer (a model), who held the code against Slurm's source.

**How it showed.** By reading. The job would be submitted to the other cluster, and `submit` would then say wrongly that it runs live code.

**Cause.** `sbatch` refuses `--verbose` beside `--quiet`, so the trial showed no options, and the check was skipped.

**Fix.** The trial gets a copy of the script without that option. Such a script now keeps its own comment too. A `-Q` that is joined to other letters is refused.

**Test.** `TestSbatchsTrialSeesEveryScriptAndSpoilsNone`.
