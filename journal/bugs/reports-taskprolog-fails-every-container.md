# The site installation made every container step fail
Case: `reports-taskprolog-fails-every-container`. Group: `harmless-site`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `srun --container-image` failed for all users with "task_prolog can not be executed".

**Cause.** Slurm runs a `TaskProlog` after a SPANK plugin has changed the root.

**Fix.** The packaged `slurm.conf` has no `TaskProlog`. The `SrunProlog` cancels a step that would fall to `/tmp`, and a new `SrunEpilog` kills its `srun`. The prolog cancels such a batch job. A centre with no containers may keep the `TaskProlog`.

**Wrong guesses.** On both 22.05 and 24.11, killing `srun` in its prolog left the step holding its CPUs, so the next one waited. After SIGTERM a short task exited 0, and on 22.05 also after `scancel` of the step. A SPANK plugin must be built for each release of Slurm, and was not tried.

**Cost.** One more process for each `srun` and each job, and one less for each task. [The guard is weaker](site-step-runs-briefly-in-tmp.md).

**Test.** `TestPackagedHooksRunContainersAndFailStepsThatFallToTmp`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11. Real pyxis was not run.
