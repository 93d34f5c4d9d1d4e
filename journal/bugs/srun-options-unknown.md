# The parser did not know some of `srun`'s options
Case: none. Section: 7. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After `--oom-kill-step`, `--send-libs`, `--stepmgr`, `--wait-for-children` or `--external-launcher`, ranks were not wrapped.

**Cause.** They were in no table.

**Fix.** Those five were added earlier. The table now also has the rest of Slurm 22.05's options that take a value, and a name may be cut short, as Slurm allows. `--multi` for `--multi-prog` had been wrapped.

**Test.** `TestTheWrapperGoesBeforeEachProgram` and `TestNothingIsGuessed`.
