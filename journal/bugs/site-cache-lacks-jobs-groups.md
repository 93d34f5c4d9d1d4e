# A job is ended if its site's cache lacks the group that lets it read a file
Case: `site-cache-lacks-jobs-groups`. Group: `site-view`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A project's directory looked empty under `/treecache`, and the job exited 0.

**Cause.** The listener gets its groups from the node's name service, and the job from where it was submitted.

**Fix.** In part. A denial now fails the job if the caller has the file's group and its node's cache lacks that. It is still silent if only an ACL names the group, or if only the root's node lacks it and no rank there reads the file.
To give the cache the job's groups was not tried. Slurm does not tell the prolog, a node with no task has no process that shows them, and root cannot take them from the user's listener.

**Test.** `TestADenialForAGroupThatOnlyTheCacheLacksEndsTheJob`. `testbed/known/testdata/site-cache-lacks-jobs-groups.sh` shows the rest.
