# A site's cache that only `ssh` has started can lack a group of the job's later steps
Case: `site-cache-started-by-ssh-lacks-group`. Group: `site-view`. Status: open.

**Found by** the developer (a model) who [refused the other cases](site-cache-lacks-jobs-groups.md).

**How it shows.** A node does not list the user in a group. Under `salloc`, an `ssh` command starts the cache, and a later step finds a file missing that an ACL opens to that group. With the group listed, the script is right.

**Cause.** No process on the node has the job's groups when the cache starts. The kernel later denies the step by the mode that the cache shows, and makes no request.

**Attempts.** The prolog's variables, the extern step's processes and `scontrol getent` gave no groups, on Slurm 22.05 or 24.11. Not built: a step that only prints its groups would take one of the job's step numbers, and make the cache's start wait for the controller.

**In part.** If the group owns the file, the denial reaches the cache and ends the job: `TestADenialForAGroupThatOnlyALaterStepHasEndsTheJob`.

**The fix that is left** is a Slurm plugin, which would know the job's groups, and the design rules out any plugin.

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
