# A benchmark that is fair to the rivals, and runs with no remote shell

All figures here are single runs on a 32-core virtual machine that was busy with other work (load
average 10 to 150). They check the benchmark, and say little about the product.

## One shape for one machine and for a thousand

The benchmark assumes only that one command line can be run on every machine, up to 30 s apart.

| option | why not, or why |
|---|---|
| `treecache local` on one machine, and a second driver for many | two of everything, and the costly one would be the less rehearsed |
| an agreed start time, with results in each machine's output | preparation takes from 0 s to over a minute, so every gap must be guessed, and someone must still hand out each job file |
| a collector with a board of notes and notices (chosen) | launches follow each other at once, and `local` and `netns` are the same code with other hosts |

The board carries only data. Each machine works out the list of launches from its own flags, and
a digest of them is part of every URL, so a machine with other flags is turned away at once.

Rehearsal: five namespaces started 1.2 s apart, one link taken down and one `tcbench` killed 2 s
into the first of three launches. The other three machines finished all three, and the two were
reported as lost. The first try ended differently: a healthy machine's `tcbench` died because it
could not make a thread, most likely since other work had used up the 32,768 process IDs. The
collector failed the later launches for want of machines, as it should.

## The clock

It starts before `treecache plan`. Starting it after would hide the wait for the snapshot's
instant, which a user pays. That wait turned out to be the largest noise: seeded trees stamp whole
seconds, so a 4-node job was ready after 0.28 s in one launch and 1.20 s in the next, while
the target for a killed node is 1 s in all. Planning just before a whole second would remove the
wait and flatter us. Jobs are planned 0.45 s into a second, which gives the average wait. Six
launches in a row were then ready after 0.62 to 0.65 s.

## Ranks

A rank is the benchmark's own binary, on one thread, with raw system calls and no preemption
signals (a signal makes the kernel send FUSE an interrupt). A process that lays out its tree and
does nothing else takes 8 ms with 2,000 files and 14 ms with 40,000, so a C program was not worth a
second toolchain. With 40 nodes on one core, the driver and its sampling took 0.36 s of 24 s of CPU.

Python is started by such a rank, not by the driver. Go holds a thread in `vfork` until `exec`
returns, and an `exec` from throttled storage can take seconds.

As a check on the whole, direct `import` on one node costs 10,223 operations here; an
earlier measurement with other tools gave 10,283.

## Staging, done well

A plain `tar | zstd` stream unpacks on one core, and one file of the Python environment is hundreds
of megabytes. So the archive is cut into parts of about 4 MiB, large files included, each compressed
by itself. A tree with fan-out k gives each child 1/k of a link; a chain gives it all, and adds
only a hop's delay for each node. The archive is read past the page cache with 16 reads under way,
at one operation a MiB.

Six machines on 1 Gbit/s links, 500 MB that does not compress: 4.64 s, against a floor of 4.00 s
that ignores packet headers. The Python environment unpacks in 2.2 s on one node.

At first every staging node had a worker for each core, and peaked at 450 MB of fresh memory even
when several shared a machine. Each now gets its share of the cores.

## What a fault can reach

The supervisor restarts a killed cache process and resumes a stopped one within about half a
second, so a signal to that process measures a hiccup and not a lost node. `--whole-machine` signals
the supervisor too. With one node on each machine, that is the loss of just one node.
