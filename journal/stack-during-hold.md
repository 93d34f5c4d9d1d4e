# Can the stack load while ranks are held?

## The problem

A front mounted only once the hold had ended. In the last large run, 8,000 ranks were held for 373 s with idle cores, then loaded their stack, and ended at 675 s.

## Options

| option | verdict |
|---|---|
| start ranks, and block them at their first input file | It alone overlaps the ranks' own CPU time, but a long hold breaks promise 3. Not built |
| send the software to keepers only | It spares the root's link later, but each node must still fetch, decode and look up. Not built |
| **split the start: `Open` lets nodes mount and warm, and `Start` releases ranks** | The rule for release is unchanged. A job that is not held still makes one trip |

Held input takes up to 60% of the caches, and keepers hold 75%. So software gets 12%, both in the root's replay and on each node. A preload can take all 75%, so it opens early only if it is under 60%.

A node takes all of a trace's steps that are mostly of software. With no trace it loads whole snapshots, if they are at most an eighth of the input. It puts only their small files into the page cache, since
reads there are not seen, and the next trace would have whole libraries. Of live software with no memory it loads only the script's imports, since a sweep costs three operations a file.

A front's reads have a deadline, and a hold outlasts a failure of storage. So a read that fails while the front sets up is made again after the release.
At a centre the mount itself lets processes in, so there the software reaches only the node's cache.

## Results

In the simulation 8 nodes have links of 50 MB/s, 2 GiB of input and a stack of 256 MiB, for which the root's link needs 48.3 s. The stack takes each node 24 s, all of which is taken to be work that warming can do.

| stack loaded | seconds | slowest call | fetched twice |
|---|---|---|---|
| after the hold | 65.0 | 2.0 | 0 |
| **during it** | 52.6 | 8.5 | 0 |
| the same, with a head killed; paused | 54.0; 55.0 | 7.0 | 0 |
| the same, with the root killed; paused | 54.5; 56.0 | 8.1 | 65 |

With 125 nodes and 200 GB the old order took 351 s against 239. The new one was not run to its end.

**Real processes gained little.** These are `tcbench netns --compute --workload launch-parts`, with 4 ranks a machine, and a job planned for 2,000 so that it is held. The host was busy with other work.
In brackets is the time from the release until the last rank had its stack.

| machines, cores in all | stack; input | limit | trace | before | after |
|---|---|---|---|---|---|
| 1, 4 | 30,000 files, 1.5 GB; 4.4 GB | storage at 250 a second, 21 | yes | 23.2 (7.2) | 23.0 (5.3) |
| | | | no | 30.0 (15.8) | 30.6 (12.4) |
| 2, 8 | 8,000 files, 0.8 GB; 2.4 GB | 1 Gbit/s | yes | 22.1 (3.4), 22.1 (3.5) | 21.7 (1.6), 21.6 (2.7) |
| | | | no | 22.1 (6.4), 21.9 (6.8) | 22.9 (6.0), 22.2 (5.7) |
| 4, 4 | the same | the same | yes | 30.6 (14.0), 28.3 (12.2) | 27.2 (9.0), 26.7 (8.2), 33.0 (15.4) |
| | | | no | 52.7 (36.4) | 52.8 (34.1) |

On four machines `floor` gives 15.1 s for the root's link. To send all of the input and the stored stack once, which keeping needs, takes 22.4.
There a head that was killed at 3 s gave 27.8 s, one that was paused 30.3, and a killed root 29.1, with 18 items fetched again. No run had an error, and none without a fault fetched anything twice.
With every rank reading all of the input it took 44.1 s, against 40.1 before, in one run each.

I expected more. But ranks are released with about 7 s of input left to fetch, so a stack that took under 7 s was hidden already, and these small ones mostly are. The stack's bytes still cross the root's link, which
makes the hold 2 to 3 s longer. And ranks' own system calls, and with no trace their unknown misses, cannot be made ahead. The gain should grow with the stack, but the full one has not been timed.

`--plan-flag=--ranks=2000` is no way to get a hold from `tcbench`. It also reaches the untimed first launch, which then starts 2,000 real ranks. A wrapper given as `--treecache` changed only `plan`.

`TestTheHoldFetchesAsFastAsStorageAndTheRootsLinkAllow` fell from 108% of its limit to 94.7% when one more small item was published, so its measure swings with when keepers confirm.
Its job has no software, and such a job is not opened early.

## A first launch's live software

With no trace, a node loaded only the script's imports. [On 499 machines](where-the-time-goes.md) the software then took 102 s after a hold in which storage was 29% busy.
Each node now walks the job's live software during the hold, level by level, 1,024 names at a time. It stops at an eighth of the input's bytes, and at one name for 4 MiB of input, so a wholly wrong guess at most doubles the hold's operations.

The root serves those files below the input. That alone starves them, since the input always fills the way to the replicas. So they may also use the room that is kept there for waiting ranks, of which a hold has none.

Three runs each in turn, on a quiet machine. The job is the main one at a twentieth of its size:

    tcbench netns --machines 4 --link 2Gbit --ranks 4 --compute --workload launch-parts --files 2000 --bytes 300MB --input-bytes 10GB --storage-ops 400 --method live --plan-flag=--ranks=2000

| seconds | e0d9240a | 5326a1e2 |
|---|---|---|
| the hold | 35.5 to 37.0 | 48.4 to 51.3 |
| the last rank has its stack | 61.2 to 63.4 | 53.5 to 57.1 |
| **the slowest rank is done** | 73.2, 73.7, 75.0 | **64.1, 64.9, 68.4** |
| storage's operations | 21,600 to 22,200 | 19,200 |

I expected the hold to grow by 2 s, and it grew by 13. Here all the operations together take storage 48 s, and the input's priority does not keep guesses from slowing it. I did not trace why.
**That is the price of a wrong guess:** a program that uses little of its environment would lose about that much, once. Its later launches have a trace, but also remember the guessed files, and check them in idle time. That case was not run.
The two parts were not timed apart. Ranks are released by the same rule as before.
