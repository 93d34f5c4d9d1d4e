# A job is ended if its site's cache lacks the group that lets it read a file
Case: `site-cache-lacks-jobs-groups`. Group: `site-view`. Status: refused.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A project's directory looked empty under `/treecache`, and the job exited 0.

**Cause.** The listener gets its groups from the node's name service, and the job from where it was submitted.

**Refusal.** The order that starts an agent names the job's groups, and a listener that lacks one starts none. So such a node is never the root either.
They are the launcher's groups, or for the automatic cache those of the first caller and of the script. A use of `/treecache` on that node ends the job before the call returns, and names the group.
A `treecache run` whose own node lacks one does without the installation, and its steps have the job's groups.

**Cost.** Such a job worked before if it read none of that group's files.

**Why the cache does not take the groups.** On Slurm 22.05 and 24.11 the prolog is told only the job's main group, the extern step's processes have none, and `scontrol getent` lists none.
An earlier try is reported to have got them, at the price that every centre needs `enable_nss_slurm`. That was not repeated.

**What remains** is [a cache that starts before any process shows the groups](site-cache-started-by-ssh-lacks-group.md).

**Test.** `TestNoCacheStartsOnANodeThatLacksAGroupOfTheJobs`.
