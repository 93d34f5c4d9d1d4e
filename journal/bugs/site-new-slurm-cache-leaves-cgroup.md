# On Slurm 26.05, a site's cache ran outside the job's cgroup
Case: `site-new-slurm-cache-leaves-cgroup`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The listener's cgroup was `/`.

**Cause.** The extern step has no process there, and its `slurmstepd` is in the job's own cgroup.

**Fix.** That cgroup is accepted too. The case needs 26.05, and only cgroup v1's freezer was tried.

**Test.** `TestAnExternStepWithNoProcessHasItsCgroups`. The case was right 5 times of 5.
