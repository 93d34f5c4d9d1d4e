# What holds bulk input back at the root?

All of the input passes the root. Four questions were open: why shards take 1.6 times the root's link on small machines, why one root with 16 cores stops at 6.5 GB/s, why a chunk costs up to 1.2 operations, and what shards cost in large jobs.

## Shards on eight small machines

Their links cost CPU, which one machine cannot imitate. So these questions went to separate machines of four cores. Is the root out of CPU, or is its link idle? Does it send more than the input? Which changes raise the rate of such a link?

**The target of 1.2 is missed.** At adc8a08, 16 GB took 25.1 and 27.0 s, where the limit was 16.5. The root sent each chunk once, and each of its connections had bytes to send for 88% of the time or more.

| of 25.1 s | seconds |
|---|---|
| 14 GB at plain TCP's 846 MB/s, which is the limit | 16.5 |
| the other 2 GB: the second copy of what the root's own ranks read | 2.4 |
| the link gives 650 MB/s while those ranks run, and 720 after | 4.3 |
| the start, with the first touch of the arena, and the end | 1.9 |

So with both copies made at once, the least is 1.14 and the start, on a link that costs no CPU. Namespaces with 3 Gbit/s gave 1.28 for 4 GB, with the link 96% full.

The root's machine was 70 to 90% busy. The link's tunnel took 1.2 cores, the stand-in's client 0.4, the ranks and their mount 0.5, and the cache process 1.1.

| of the cache process | % |
|---|---|
| AES-GCM, at 2.2 GB/s since its source is cold | 29 |
| writing to sockets | 23 |
| the runtime's scheduler | 13 |
| messages | 9 |
| the copy to the arena | 7 |
| reading storage | 6 |
| digests | 5 |

I had expected copies and digests to be the cost. Without the one copy that can go, the machine would have 2% less to do.

| tried, one run each | seconds | verdict |
|---|---|---|
| three times as much unkept | 25.4 | No window is the limit |
| a busy keeper never passes a copy on | 27.0; with the above 26.1 | |
| plain TCP by Reno or BBR, with or without the limit on unsent bytes | 780 to 910 MB/s | Our socket options cost nothing |
| plain TCP to one peer; to seven, with three connections each | 210; 318 MB/s | More connections lose packets there |

A second sitting tried six changes on 10 GB. Other jobs then came to the same hosts, and the unchanged build went from 17.2 s (1.47 times its limit) to 22.5, so **it decides nothing**. None was kept.

| tried | seconds |
|---|---|
| send buffers of 512 KiB | 22.7 |
| 6 of the runtime's processors, and rarer collections | 21.8 |
| 48 MiB unkept, so that chunks are still warm when they are sent | 21.2 |
| copy each record before it is sealed | 21.5 |
| shards leave the trees from the first chunk on | 19.7 |
| no second copy of the root's own shards, at the worst of the noise | 32.3 |

The last would save up to an eighth of the time on eight nodes, and nothing on thousands. It could be sent once the link is idle, but the item would have one copy meanwhile, so that was not built.
The root's share of first copies all goes to the next keeper, which so gets half as much again as others. A trial that spread it over four was spoilt by a late start.

**The best machine does not become the root.** Uplinks were 326 to 565 MB/s, and the root's was near the mean both times, so the best had 20 to 27% more. One measurement takes 2 s and varies by 15%, and a hand-over costs a second or more. That would not pay in a job of 25 s.
A root that is 2.5 times slower than two peers [steps back already](comparing-uplinks.md).

### Short shards left the root's queue empty

Once the root's own ranks were done, nothing waited in its queue, and in the second sitting its link's backlog fell to 10 MiB. Each shard began with no window, and one of 20 MB ended before that had passed 10 chunks.
A shard is now taken to be as long as the shorter of the last two. This has not run on separate machines.

| 3 GB, two runs each: slowest rank; median | before | after |
|---|---|---|
| 6 namespaces of 2 ranks, 3 Gbit/s, storage 20 ms away | 12.6, 12.4; 12.2, 12.1 | 11.9, 12.0; 10.7, 11.2 |
| 4 nodes of 4 ranks, 500 operations a second | 7.5, 7.6; 7.4, 7.4 | 7.2, 7.5; 6.7, 6.9 |
| 8 namespaces of 4 ranks, uplinks that differ by 4 | 10.0, 10.6; 9.6, 9.8 | 10.2, 10.1; 9.8, 9.8 |

In the last row the network carried the input 2.6 times, for 2.5, and the slowest call took 0.6 to 1.1 s, for 0.4 to 0.5.

## Operations at storage's cap

At the cap, every rank of a sharded read waits all the time. Demands of many files took turns, and a stat waited for company only as long as four stats take, so it proved about four reads.

Now a file whose read is admitted starts a **batch**. Up to 48 of its waiting reads go next, whatever their urgency. A demand in another file lets that end for up to 125 ms, but only if reads wait in its own file too. While calls queue at storage, a stat waits for 48 reads or 80 ms.
This one rule replaces two: joining the queue behind one's file, and a demand that brought its file's reads along.

| operations a chunk, with about 100 for the launch itself | before | only the longer wait | and the old rules with 64 in a row | **the batch (kept)** |
|---|---|---|---|---|
| `parts`, 4 nodes of 4 ranks, 4 files, 500 a second | 1.23 | 1.14 | 1.16 | 1.10 |
| `parts`, 1 node of 8 ranks, 800 a second | 1.22 | 1.07 | 1.07 | 1.07 |
| `samples`, 64 files of 47 MiB, 600 a second | 1.37 | 1.28 | 1.34 | 1.26 |
| a preload at 2,000 a second, once it is steady | 1.05 | | | 1.025 |

The first row went from 7.7 s to 6.9, and the second from 7.9 to 7.0. The slowest call went from 0.14 s to 0.2 or 0.25. With the root killed the first took 7.2 s for 8.0, and with it paused 7.6 for 8.2.
Streams, strides, random reads and a snapshot on storage that is 95% busy were within the noise.

**1.02 is reached only by the walk.** A stat can prove no more than waits in its file, which is 5 to 20 reads where ranks have many files or short shards. With 16 files the first row is 1.18. Where the link is the limit, stats still fill time that storage has to spare.

Groups of 64 failed. The window of calls goes by the times of stats, and after 64 reads with none it grows blindly. It stayed at 200 calls, which is 100 ms of queue for other users.
The start of a preload can do the same for a few seconds, with or without this change.

## Large jobs

These are simulated, on links of 2,500 MB/s. Every job ended within 1% of its limit, before and after, so the gain is in the links and CPU of the trees' upper nodes.

| times that the network carries unheld shards | 200 nodes | 2,000 |
|---|---|---|
| by the trees | 7.0 | 9.3 |
| straight to the keepers, where the reader comes for them | 3.2 | 4.1 |
| **the same, but by a proxy at any size (kept)** | 4.0 | 4.2 |

Without the proxy, 199 connections shared the root's uplink evenly, and the eight trees starved. On links of 500 MB/s the slowest call then took 4.8 s. It is 1.1 s with the proxy, and was 0.5 by the trees.
Readers keep no second copies in such jobs, since each keeper would have to watch every node.

With 2,000 nodes at 500 MB/s every call takes 4 s, and hedges carry most of the traffic: 10.1 times, for 12.2. Those hedges also passed for a second reader, and are now no evidence either way. Such a job is held if it names its input.

The held path on 9,600 nodes runs at the limit: 467 chunks a second at 490 MB/s, and 2,000 at 2,500. It carries the input 3.1 to 3.3 times, of which the ledger is 0.14 to 0.34, and the root has 160 to 225 links.

## A root that has handed over

The new root's children leave it, and form chains. One of them, often the former root since it is last in every tree, may become the only child of a node with a weak uplink. That parent had no other child to relay for it. In the simulation the former root then read 222 chunks a second to the end, and the others 320.

| 21 simulated jobs of 5 to 16 nodes on uneven links | seconds in all |
|---|---|
| before | 278 |
| a parent passes over relays that are avoided | 277 |
| **the node that sent a chunk may relay it too (kept)** | 269; the best gain was 14.1 to 11.1, and the worst loss 0.5 |
| before, with the former root not avoided | 260, but its reads may be filling its link |

Letting relayed children relay too took a healthy stream from 97% of the mean uplink to 87%. On six even namespaces a former root ended only 1.5 s after the others, but its uplink stayed idle, and the stream ran at 75% of a link.
Whether this was the cause [on real machines](proof.md) is not known.

## One root with 16 cores

**The target of 10 GB/s, or 80% of a bare program, is missed.** One node preloaded from storage 20 ms away, in a build that let a preload outgrow its cache. A bare program of 256 threads read 11.9 to 12.0 GB/s.
The root gave 6.3 to 7.6 while the machine's other cores were busy, and 9.2 in one quiet run. It takes 0.68 to 0.88 CPU seconds a GB: digests 18%, the read 18%, the copy to the arena 16%, and the node's lock 6.5%.

| tried, against 6.3 to 7.6 | GB/s | verdict |
|---|---|---|
| the heap grows by 32 or 64 MiB between collections | 6.3 to 7.3 | No gain |
| 320 or 384 calls | 5.4 to 7.2 | Each read just took longer |
| 48 or 64 of the runtime's processors | 6.0 to 7.0 | |
| the root keeps nothing, as in a large job | 5.8 to 6.7 | So neither keeping nor its locks are the limit |
| buffers on huge pages | 7.9 | It doubles their memory |
| digest and copy each 32 KiB together | 0.21 ms a chunk, for 0.15 | Slower |
| no copy to the arena, as an upper bound; one run, close to the quiet one | 9.8 | See below |

In every trial about 10 of the 16 cores were busy, and the rate followed what the rest of the machine did. So I suspect memory traffic, but did not measure it.

Storage could read straight into the arena. But at 10 GB/s, 480 MiB is being read or proved and 200 MiB is unkept, where an arena of 1 GiB lets 250 to 490 be held. A hung read would also hold its frame, and one that outlived its process could damage a keeper's copy. So it needs a larger arena first, and was not built.

On 12 cores, in turn, adc8a08 gave 5.7, 5.9 and 5.8 GB/s, and the build with batches 5.3, 4.9 and 6.2. Each is two seconds, which a drain may fall in, so a small loss is not ruled out.
