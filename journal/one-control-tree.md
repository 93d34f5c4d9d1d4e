# States, orders, one verdict and one tree

## The problem

Launcher and agents exchanged 29 kinds of text line, most of them events that had to arrive once and in order. So an agent kept its news three ways, for three kinds of question.
Whether a job had failed was decided in the middle of that code, and two unit tests covered it. Hosts with no launcher ended by gossip, and a site's listeners by a tree.

At the end the launcher started a shell for every silent host, 256 at a time, and waited up to 10 s for each round. It then waited 10 s more for the step that held the dead hosts' tasks.
Until then, 57faf446 had failed any job with over 256 silent hosts. I ran the tester's script for that: it shows at 57faf446, and was gone by d0525c56, before this work.

## What there is now

| part | what it gains by itself |
|---|---|
| `control/verdict`, a pure function | A test for each row of the manual's table, and for each fixed bug. They take milliseconds. |
| one `State` up, and one `Orders` down | Either can be repeated, so a stream can be replaced: a lost head's hosts are attached again with no replay. `reachable`, `listening`, `ready`, `failed` and `harmed` remain, for the start, where a shell must speak them. |
| `control.Tree`, for silent hosts | No shell for a host that is down, and none for one that only lost its stream. The latter no longer fails a job if `ssh` refuses a second login. |
| the same tree, for the end with no launcher | The gossip and the listeners' vigil are deleted. |
| hosts say when they have cleaned up | The launcher does not wait 10 s for the tasks of hosts that are down. |

The verdict ran beside the old code first, with a panic if they differed (e23c7384). It never did, in the end-to-end tests of absent hosts, errors, cancelling, starts and runs at a site.
Three of those tests failed in that run, which had hit a limit on process IDs.

On a simulated clock, with the real launcher's side and trees, and a dial that takes 2.5 s to fail:

| hosts | silent and down | from the last barrier to the verdict | shells | before, by its constants |
|---|---|---|---|---|
| 10,624 or 20,000 | 10 | 4.5 s | 0 | 12 s, and 10 shells |
| 9,600 | 257 | 5.0 s | 0 | 22 s, and 256 at a time |
| 20,000 | 2,000 | 5.0 s | 0 | 82 s |

Those times now hold only if all ranks are wrapped. For a script, to take the tree's word that a host is down [gave a wrong answer](bugs/walled-host-taken-for-down.md).

In a question to 20,000 hosts the launcher makes 16 calls, and no host makes 500, also with a rack down or 3% faulty.

On four real hosts in network namespaces, with an idle one cut off just before the command ended, the end took 6.8 s under Slurm and 4.8 s under ssh. At d0525c56 it took 25.2 and 22.1 s. Each is one run on a busy machine.
The tree has not run on more real hosts than that.

## Why states still go by the streams that started the hosts

The plan was for all states to climb one tree of TLS connections, and merge on the way. I did not build that, for these reasons.

- "Ranks have started here" must reach the launcher before the host can be lost. Through a parent that is paused it waits seconds for adoption, and a host that dies meanwhile would never be missed. That weakens the rule that may not weaken.
- A login node need not have a route to the hosts' ports, so the streams would have had to stay beside the tree.
- The streams are trees already, under ssh, Flux and a site installation. Under Slurm they are `srun`'s, which talks to every task whatever we send.

So the launcher still reads one line for each host at a barrier, from a few pipes. Answers merge only in `control.Tree`.

It falls back on shells, 32 at a time, for a host that refuses the call, or whose silence would fail the job, and for all silent hosts if it cannot reach any host's port. It stops once one has failed the job.
So with no route, 257 hosts on which `srun` hangs would take 90 s, where they took 20.

## What stayed

The plan was to delete the file in which an agent keeps its news. It is now one state, and still there. A stream can fall silent before a rank starts, and the agent can then be killed under that rank.
Without the file, that host looks like one whose cache died while idle, which must not fail a job of wrapped ranks.

## The split

`launch/wrap` has `Cache` and the rewriting of commands, and `launch/signals` the foreground process. The protocol is in `control`.
The listener's side and the choice of prefix are still in `launch`. The first uses about 70 of its private names, and the second is mostly methods of `Fleet`, so neither could go by a move alone.

A site's launch still goes down `launch/fanout`, which only carries lines. The spawners of ssh do the same job, and could replace it if they had its leases. That would save roughly 1,700 tokens, and was not tried.

## What I got wrong

- **Size.** The plan was for 2,590 lines to become 1,400. The product grew by about 2,400 tokens instead. The verdict is new, and the tree with its wiring is larger than the two protocols that it replaces, since it also asks silent hosts.
- **Long lines.** A host with a hundred runs has a state of over 1 KiB. As far as I know Slurm, `srun` keeps only shorter lines whole. So states travel in pieces. I did not see a line broken.
- **Leaving.** A host that was between two checks when the word to leave came found all its superiors gone, and called every host itself: 649 calls among 2,000 simulated hosts. It now looks for the word once more first.
- **Silence** was first counted only while the question was out, so a dead superior was waited for nearly 10 minutes and not 5.

## What changed for users

A `run` inside a script now fails while a host is up whose cache is still starting, or is paused as it starts. Before, only `stop` and later runs did. The manual already said so.
