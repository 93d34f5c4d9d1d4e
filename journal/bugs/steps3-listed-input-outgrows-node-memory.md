# Large directories that a command names swelled the job, and every process of every node

Case: `steps3-listed-input-outgrows-node-memory`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes, and one of recovery, as `recovery3-job-file-carries-listing`.

**How it showed.** Four directories of 118,000 names took a node from 45 MB to 520 MB, and Slurm killed the job.

**Cause.** [A fix](stress-crowded-workdir.md) pinned up to half a million names.

**Fix.** It pins 2 MiB of them. That brings [the old bug](watch3-crowded-workdir-again.md) back above that size.

**Test.** `TestTheNamesOfHugeDirectoriesDoNotSwellTheJob`, seen to fail.

**Tried and wrong.** Nothing else was tried.
