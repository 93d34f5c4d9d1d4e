# A directory in place could hide the centre's Epilog from root, which drained the job's nodes
Case: `site-cover-hides-epilog-drains-node`. Group: `harmless-site`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** "Epilog error" after `start --in-place` on the software file system.

**Cause.** The holder protected only `slurm.conf` and the directories of `PATH`.

**Fix.** It also protects included files, the hooks and directories that `slurm.conf` names, Slurm's programs, and each symlink on the way. A launch that names such a directory takes its own prefix. What a centre's own hook goes on to read is unknown, so the manual has it call treecache's epilog first.

**Cost.** Those ranks run in a user namespace. The prolog looks those paths up on each node.

**Test.** `TestNoCoverHidesWhatSlurmNeeds`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
