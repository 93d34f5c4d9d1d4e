# A script exited 0 though a host was up without its cache, if only a shell could reach that host

Case: `walled-host-taken-for-down`. Section: 6. Status: fixed.

**Found by** an independent tester (a model). It came with [the control tree](../one-control-tree.md), and was never released.

**How it showed.** A job had `--interface fast0`. One idle host lost that network and its agent, as at a reboot. The script then read there by `ssh`, took its input for missing, and exited 0. At d0525c56 it failed.
A firewall that lets in only `ssh` would do the same.

**Cause.** A host whose port did not answer other hosts counted as down, and no shell was tried.

**Fix.** If the job would fail for a host that is up without its cache, a shell is tried on each silent host too. Jobs whose ranks are all wrapped still need none.

**Cost.** Such a job's end waits up to 10 s more for every 32 hosts that are down. On a simulated clock, where each shell takes all of that:

| hosts down | before this fix | now | d0525c56, by its constants |
|---|---|---|---|
| 10 | 4.5 s | 14.5 s | 12 s, and 10 s for the step |
| 257 | 5 s | 95 s | 22 s, and 10 s |
| 2,000 | 5 s | 635 s | 82 s, and 10 s |

That cost has the open row `down-hosts-delay-end`, whose script runs that simulation. A run on a running cache [tries only 32 shells](run-outwaits-down-hosts.md), where it tried 256. So among more silent hosts, only `stop` or the outer `run` is sure to find such a one.

**Test.** `TestAHostThatIsUpFailsAScriptThoughOnlyAShellCanReachIt`, and on real hosts `TestAHostThatIsUpWithoutItsCacheFailsAScriptThoughItsChosenNetworkIsDown`.

**Tried and wrong.** Reasoned through, and not built: shells only with `--interface` would leave the firewall, and to stop after one round in which all were down would miss a host behind a dead rack.
More shells at a time would take the launcher past 200 descriptors.
A shorter wait for each shell would take a slow login for a host that is down. One Slurm step on all silent hosts is aborted if any of them is dead.
To have the hosts that are up start the shells would need no guess. But it is a new request between agents, and helps only where hosts can reach each other by `ssh` or `srun`.

**Later.** Shells to hosts that others cannot reach now run 512 at a time, for runs too. The end takes 15 s with 257 down, and 45 s with 2,000, so that row stays open.
