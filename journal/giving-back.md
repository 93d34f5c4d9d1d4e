# Giving /treecache back in one decision

Each host used to give `/treecache` back by its own timer, after guessing from variables and ages who still used it. Steps then saw two views.

Now no agent leaves by itself. The listener on the launcher's host leads a two-phase commit (`launch/handover`): all hosts look for users, hold new callers, and look again. Then all detach, or all resume and it tries later.
A host that does not hear the outcome keeps its callers waiting, and asks until it does.

## Who counts as a user

Linux answers most calls from its own caches, so the mount cannot tell who has used it. A process counts if it holds or names the view, or is a rank. So does every step, `ssh` command and orphan that began after the launcher.
At first the script's later background commands counted too, and a `vmstat` then defeated `stop`.

This is still a guess. A background script that has the prefix only in its text sees the next view.

A loop of short steps once kept a view for 120 s, since a try had to fit between two of them. Looking more often did not cure that.
Now the `SrunProlog` of a step that comes after the launch waits for one try, in which that `srun` does not count. One in a pipeline or a subshell still needs a gap.

## Costs

- A monitor's step that starts during a launch keeps its view for plain steps until it ends. `run` says so.
- A dead or silent host keeps the view on all hosts. With one of three cut off, `run` took about 45 s to end, where it took 17.
- If the launcher's host is lost during a hold, callers wait, and the job is cancelled after 20 s. This was reasoned, and not run.

It ran on up to four nodes, and in a simulation with lost messages on 96.
