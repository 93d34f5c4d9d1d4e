# A job's own cache

## The problem

At a centre's installation a script needs no treecache command, so nothing plays the launcher's part. Yet some one process must choose the instant, gather every host's port and
network, and hand the same description to all. The first use can come on any host, or on all at once, and the host that starts the cache can be lost halfway. A second
description would be a second snapshot, which breaks promises 1 and 4. The cache must also take no Slurm step, since its own `srun` shifted step numbers and caught users' signals.

## Decisions

Only the options with figures were run. The others were reasoned about.

| question | chosen | rejected |
|---|---|---|
| When does it start? | at first use | in the prolog: every job would pay, and a script could not write input first |
| What starts agents? | a listener on each host, which the holder runs as the user | `srun`, which is a step; `ssh`, which many centres close; the holder, since root would parse the network |
| Who has the prefix? | the claim that most of 15 voters grant. The description is decided by single-decree Paxos before any agent sees it | the first host alone, whose loss would end the job or give two instants; a lock file, which needs writable storage; all hosts as voters, which is 9,600 copies of the description from one host; the ledger, which needs the description first |
| How are hosts reached? | down the relays' tree of 8, where a parent adopts the children of a lost host | a connection from the launcher to each. It was built first, and paced at 3,000 handshakes a second, which is 3.2 s at 9,600 hosts |
| How do 9,600 first uses ask? | up a tree of 16, one question at a time from each host | turns of 0.5 ms, also built first. The last host would wait 4.8 s even if it was the only user |
| What is software? | what the first use names, and any directory in which ranks meet `conda-meta` or `pyvenv.cfg` | reading the script, which the rules forbid; listing each directory when it is found, which would cost `ls -l` a fetch for each |
| What of an environment that was made at its real path? | it stays there, and the manual says what to do | covering it, which would swap a tree under running processes; rewriting `#!`, which would invent bytes |

The launcher still hears two short lines from each host, and the description still lists them all, as with `srun`.

## Figures

These are from the test centre with Slurm 24.11, at 166c188, one run each, on one machine that was busy with other work. So only the counts are exact.
Four nodes ran `import torch` from a real conda environment, at 2,000 operations a second. Only one node asked storage for anything.

| launch | first: seconds | operations | second: seconds | operations |
|---|---|---|---|---|
| `treecache run` | 6.2 | 6,839 | 5.1 | 3,585 |
| own cache, first used through `PATH` | 7.0 | 6,844 | 4.6 | 3,586 |
| the same, killed 10 s after the ranks | 6.6 | 6,810 | 5.3 | 3,489 |
| own cache, first used for input | 8.1 | 6,485 | not remembered | |

The first call waited 0.55 s with 4 nodes. With 48 on that one machine it took 1.9 s, with the `ssh` that made it. No larger centre was run. The tree's tests simulate up to 584 hosts.

## What the tests found

- A host whose parent was killed gave up after 4 s. That is how long the next host up needs to notice that the one between is paused. It now waits 12 s.
- Dialling ended with the launcher's last word, so the children of a host that paused just then never heard it.
- A killed starter left its directory in `/tmp`, and so did an agent whose users outlived the job. The listener now sweeps at the end.
- A host that was cut off while it started the cache kept an agent that could never serve, and went on asking only its own starter. Its first call then ended the job. Hosts now ask the voters in turn, and drop such an agent.
- A starter whose storage had stalled kept its claim alive by heartbeats. It now gives the claim up if planning takes 6.7 s, and claims again afterwards. To plan before claiming would let any number of starters read the same listings.
- A trace was saved only when the cache was stopped. Slurm can kill this cache with no warning, so it is now saved at each lull.
- `df` was expected to start no cache, since the trap answers for its top. But it also looks at the mounts of the storage view, which the trap hides and the mount table still lists. The holder now keeps that from starting one.

## What is left

- Software that the first use does not name is not remembered, since the memory is part of the description.
- Where only Slurm can resolve the nodes' names, each host that asks for the cache calls `sinfo` once.
- Each voter keeps inviting each host that missed the start, so that cost grows with the number of bad hosts.
