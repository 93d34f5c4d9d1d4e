# Taking the lines out of `slurm.conf` made the next job drain its nodes
Case: `reports-removal-by-manual-drains-nodes`. Group: `harmless-site`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** "Prolog error" for a job on shared nodes.

**Cause.** The prolog failed for any fault of the installation, and read the file as it was then.

**Fix.** A fault of `slurm.conf`, `site.conf`, the secret or the list of hosts no longer fails the prolog. The holder mounts the trap, starts no listener, and cancels the job with the reason at its first use of `/treecache`. The manual restarts Slurm before it removes the package. A machine that cannot mount FUSE still fails the prolog, since nothing could catch a use there.

**Cost.** Staff learn of a fault from syslog, `doctor` or a user, and not from a drained node.

**Test.** `TestFaultyInstallationFailsOnlyAUseOfThePrefix`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
