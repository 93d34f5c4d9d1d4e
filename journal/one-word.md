# One word, and one order for a job's end

**The problem.** Testers found eleven bugs in how a run or a job ends. Six were wrong answers with exit 0. In each, silence passed for success, or two steps of the end overlapped:
a closed socket was a pass, hosts counted ranks while they admitted more, and one message both asked a host for its state and dismissed it.

**The rule.** A run passes only on the launcher's word. A job ends in this order: hosts refuse new ranks, count theirs and send their states; the launcher decides; hosts are dismissed.
Errors that come in during the dismissal still fail the job, but no host is taken for lost once it may have been told to go.

## Choices

| question | chosen | the others |
|---|---|---|
| A rank comes during the count | It is refused. If ranks have already outlasted the command by 2 s, none is refused, since those may be starting others. | To hold it until the launcher decides spares a few ranks, but a host that is cut off then needs a timer. Not built. |
| How long a run waits | As long as its judge shows that it lives. | Any fixed limit must cover two barriers of up to 28 s, and then delays each run whose launcher has died. |
| Is a cache stopped, or only missing here? | The launcher's machine knows. Others call three hosts' ports. | Always to refuse would break `start; stop; srun treecache run`. A mark left by each agent would be litter on every host, and is gone after a reboot too. |
| A host is up, but cannot start its cache | Every launch is refused. | To fail at the end wastes the job. To go on gave [a wrong answer](bugs/lone-worker-absent-cache.md). |
| An idle host's cache is killed during a launcher's job | The signs of workers decide, as before. | Two lines would fail every such job. That ends the last form of that wrong answer, but gives right jobs an error for a fault elsewhere. |
| Shells to hosts that other hosts cannot reach | 512 at a time, beside 32 for those that may be up. | With 32, the end took 10 s for every 32 hosts that were down. To ask none would miss [a host behind a firewall](bugs/walled-host-taken-for-down.md). |

## Costs

- A job with one broken host that it would have left idle is now refused.
- A run fails if it outlives its launcher, or if its host has lost touch with that, [by the tree too](bugs/farm-fails-after-idle-node-is-down.md). `ssh` has a session of its own, and SIGUSR1 and SIGUSR2 blocked, so that a scheduler's warning does not cause this.
- A script's end still grows with the hosts that are down, by 10 s for every 512. On the simulated clock, 257 of 9,600 cost 15 s, where they cost over 90 s.
- Orders and the tree's questions have a new field, and a run's socket has new words. A run always becomes the build that started its cache, so nothing mixes them.
