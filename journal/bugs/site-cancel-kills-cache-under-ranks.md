# Slurm killed a site's cache under ranks that were saving their work
Case: `site-cancel-kills-cache-under-ranks`. Group: `cancel`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** On 22.05, any signal to the job ended the cache at once.

**Cause.** The cache ran in the extern step's cgroup, which Slurm empties when that step's `sleep` dies.

**Fix.** The cache has cgroups of its own, in the job's and beside the steps. The epilog kills what is left there, and removes them. As before, a listener that is killed after the extern step has ended is not replaced.

**Wrong guesses.** The job's own cgroup would not do, since in cgroup v2 one with children can have no process.

**Cost.** A suspension no longer freezes the cache, and Slurm's accounts of the extern step leave it out. Only the freezer of cgroup v1 has been tried; the rest goes by Slurm's source.

**Test.** `TestTheCacheLastsAsLongAsItsRanksAndNoLonger`, jobs `automatic cache` and `run at a site`.
The case fails at 3cbe8d6, and was right in 5 of 5 runs after the fix. The new tests have not been run without it.
