# In a frozen job, `ssh NODE treecache run` served live code
Case: `run-by-ssh-ignores-freeze`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** It ran the live environment, and exited 0.

**Cause.** The job was known only by `SLURM_JOB_ID`, which `ssh` does not pass on.

**Fix.** The job is also taken from a site's helper, or from the process's cgroup. With neither, a command that came by `ssh` is refused while a frozen job of the user's runs on that node, under Slurm or PBS. The message gives the variable that settles it either way. A node of Flux is not asked.

**Test.** `TestARunThatCameBySSHGetsNoLiveCodeInAFrozenJob` and `TestAtASiteAJobKnowsWhetherItIsFrozenWithoutAsking`.
