# A daemon that outlives its Slurm job holds the nodes for 30 s, and leaves dead mounts

Case: `launch4-child-holds-job`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** Ranks left a daemon, which `proctrack/linuxproc` does not kill. The job stayed `COMPLETING` until Slurm killed the agents. `proctrack/cgroup` was not tried.

**Cause.** It was a cost of [keeping the cache for ranks' children](clients4-child-loses-cache.md). Agents ignore `SIGTERM`, and the daemon gets none.

**Fix.** That change was undone, so its own bug is open again.

**Test.** None of its own, since the mechanism is gone. In the case the job now ends at once, with no mount left.
Its script still exits 1, for the emptied directory that [stays on purpose](leftover-after-stop.md) while the daemon lives.

**Tried and wrong.** This was reasoned through, and not built. If agents ended at `SIGTERM`, a child that saves its work on that signal would find its files missing.
To go by whether a process catches the signal would miss `ssh-agent`, which does.
