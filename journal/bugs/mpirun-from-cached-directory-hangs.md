# At a site, `mpirun` from a directory under `/treecache` hung for two minutes
Case: `mpirun-from-cached-directory-hangs`. Group: `site-harm`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** No rank ran, and Open MPI blamed the network.

**Cause.** The `SrunProlog` refused the step of Open MPI's daemons, and `mpirun` dropped the message.

**Fix.** A step whose program is `orted` or `prted` may start in `/tmp`. The daemons enter the ranks' directory as the user. `--external-launcher` is no sign to go by, since Slurm 22.05 lacks it.

**Cost.** The daemons of other MPIs are still refused.

**Test.** `TestMpirunStartsRanksInADirectoryUnderThePrefix`, which failed without the fix. The case was right 5 times of 5.
