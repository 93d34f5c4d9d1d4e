# pytest fails with `ESTALE` if it is given an installed file, and the job writes near its environment
Case: `pytest-neighbour`. Group: `later`. Status: open.

**Reopened.** The case fails at ee62eeb2 and 8ed54833. No new fix has been tried. The earlier entry follows.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** It asked for `pyvenv.cfg` in a directory that had gained a name.

**Cause.** Those names counted as code in every directory.

**Fix.** A rank is killed only if it cannot get software, or a file named as code. All else gets the plain error, which fails the job. See [errors-fail-the-job](../errors-fail-the-job.md). The case wanted exit 0, which rule 6 forbids: a miss in a directory that changed before it was listed cannot be proved. An independent tester (a model) replaced it with one that demands a living rank and a job that names the path. That the job fails at all is still a limit, which `uncached-python-beside-job-kills-ranks` shows.

**Test.** `TestALookAtWhatADirectoryBesideTheSoftwareIsGetsThePlainError`. The fix came with 4bc25d9.
