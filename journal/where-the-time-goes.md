# Where does the time go in the main job?

The main job is a first launch from live storage: the full stack, and then 200 GB in shards. In that form it had never run on more than 16 machines.
One machine cannot say what each machine waits for, since its nodes share cores, memory and loopback.

**The question for a cluster:** at the largest size that can be borrowed, which phase takes the time, what do machines do meanwhile, and why are the last ones last?
Three machines first tried the commands, so that the large cluster was held only for the run itself.

## The run

This is **one run** of 5fe1d65d, which has the first form of [the shared looks](shared-looks.md). The files have their full size, but **the job has 499 machines, and not 9,600**:
512 were asked for, 500 was the most on offer, and one serves storage. They are virtual, with 4 cores and 16 GiB, and each has one node and 4 ranks.
Their traffic goes through tunnels that use those cores, and their processors differ by up to a factor of 2.

    tcbench machine ... --ranks 4 --compute --seed 61 --workload launch-parts --size full --input-bytes 200GB --method floor,live --json runs.json
    tcbench phases runs.json

**It took 546 s. The limit is 221 s, so the ratio is 2.46.** The limit is the slowest resource with all else free:

| resource | counted as | seconds |
|---|---|---|
| the root's link | what other machines need, with software at a third of its size, at the 901 MB/s that plain TCP had just carried from the root to 32 others | **221** |
| storage | the fewest sound operations, 319,530, at 2,000 a second | 160 |

Storage served 370,443 operations. All 80 million files that ranks read were right, no call failed, and nothing was fetched twice.
The benchmark marked the run as failed all the same, since one node took over 20 s to stop afterwards. It logged nothing, and that was not traced.

| | input is preloaded, and ranks are held | ranks load the software | ranks read their shards |
|---|---|---|---|
| half of the machines had finished, s | 374.9 | 470.8 | 488.8 |
| 90% | 375.0 | 477.2 | 499.4 |
| the last | 375.2 | 516.5 | 545.5 |
| **the long tail** | 0.2 | **39.3** | **46.2** |
| a miss: typical; slowest 1% | | 7 µs; 0.46 ms | |
| an open | | 7 µs; 50 ms | 41 µs; 42 ms |
| a read | | 14 µs; 1.3 ms | 1.6 ms; 200 ms |
| ranks' time in calls | none has started | 63% opens, 20% misses, 13% reads | 96% reads, 3% opens |
| storage's operations a second, of 2,000 | 575 | 1,508 | 10 |
| **the root's cores, up to the 90%** | | | |
| computing: ranks; the cache | 0%; 27% | 7%; 39% | 5%; 30% |
| sending, and the rest | 37% | 27% | 37% |
| waiting for the disk; taken by the host; idle | 0%; 13%; 23% | 1%; 8%; 18% | 11%; 5%; 12% |
| MB/s out, of 901 | 527 | 100 | 66 |
| **the other machines' cores** | | | |
| computing: ranks; the cache | 0%; 1% | 8%; 27% | 3%; 14% |
| sending, and the rest | 2% | 6% | 15% |
| waiting for the disk; taken by the host; idle | 0%; 4%; **93%** | 5%; 12%; **42%** | **36%**; 15%; 18% |
| MB/s out; in | 2; 3 | 23; 23 | 57; 68 |
| **what they waited for** | the root's machine | files that storage had yet to serve | the replicas' disks |
| **why the last were last** | there is no tail | a slower machine | the same machines |

The shares are from each machine's `/proc/stat` and each process's CPU time, four times a second. "Sending, and the rest" is what neither ranks nor treecache used: the tunnels and the kernel's network, and on the root also storage's client, which computes the bytes.
The calls' times are from every call of every rank, rounded up by at most a quarter. The row of what machines waited for is inferred from the rows above it.

**The last machines were slower, and had no more work and no fault.** Their hosts took 45 to 62% of their cores' time, against 11% for the middle machine. Their ranks needed 40 to 46 CPU seconds for the same work, against 31.
While software loaded, the median share taken was 40% in the last tenth of the machines, and 7% in the rest. That share and a machine's time have a correlation of 0.78. No cache process was replaced, and no peer was given up on.

## What to speed up, in order

| seconds over the limit | cause | what would remove it |
|---|---|---|
| 154 | The preload leaves the root at 527 MB/s. Its cores are a quarter idle, and storage is at 29% of its cap. | Let the replicas read storage. The preload could then take storage's 97 s, which also lowers the limit to 160. |
| 102 | The software is fetched only after the preload, though it needs storage's operations and hardly the link, and the preload needs the reverse. A first launch has no trace to go by. | Load the software during the preload. Storage had 535,000 operations to spare then, and the software took 154,000. |
| 46 | The slowest machines do their ranks' own work late. | It cannot be moved, but it could be done during the hold, when those machines are 93% idle. |
| 22 | Shards are read from the replicas' disks, since the stack has pushed them out of RAM (inferred). | Send each shard to its reader during the hold, if readers were known. |

So machines mostly **waited**, and the cure is in how they coordinate: 375 of the 546 s pass with 498 machines idle. Work on a node's cores, or on the root's queue, changes little here until those two are done.

Two smaller finds. The root had 507 connections, one to nearly every node. And the launch first told the user to expect a wait of 26 minutes, and then of 8, for one that took 6.

## With several readers

**The question for a cluster:** with `--readers`, and the software loaded during the hold, does the main job reach storage's limit once the root's link is out of the way, and what is slow then?
On one machine all nodes share the cores that compute and carry the bytes. The fewest machines that can keep 200 GB with room to spare are about 40.

This is **one run** of 3c9ca501, on 40 machines of the same kind. They have only 160 ranks, so the job was planned for 2,000 to get a hold. One reader was not run on them.

    tcbench machine ... --ranks 4 --compute --seed 62 --workload launch-parts --size full --input-bytes 200GB --cache-size 12GiB --plan-flag=--ranks=2000 --plan-flag=--readers=40 --method floor,live

**It took 321.5 s. The limit is now storage's 160 s, so the ratio is 2.0.** With one reader, the root's link alone would have needed 288 s there. Storage served 379,476 operations. Every byte was right, no call failed, nothing was fetched twice, and the slowest call took 0.7 s.

| | the hold | ranks load the software | ranks read their shards |
|---|---|---|---|
| half of the machines had finished, s | 191.8 | 239.6 | 263.4 |
| 90% | 191.9 | 264.6 | 287.1 |
| the last | 192.0 | 307.8 | 321.5 |
| **the long tail** | 0.1 | **43.2** | **34.4** |
| a miss: typical; slowest 1% | | 6 µs; 0.2 ms | |
| an open | | 7 µs; 29 ms | 29 µs; 25 ms |
| a read | | 12 µs; 1.8 ms | 0.3 ms; 42 ms |
| storage's operations a second, of 2,000 | **1,927** | 126 | 10 |
| the root's cores: ranks; the cache; network; idle | 0%; 29%; 26%; 40% | 6%; 55%; 13%; 15% | |
| the others' cores | 0%; 10%; 9%; 77% | 16%; **65%**; 5%; 8% | 9%; 28%; 29%; 13% |
| the others' MB/s out; in | 37; 38 | 35; 5 | 112; 225 |
| **what they waited for** (inferred) | storage's cap | their own cores | the network and the replicas' disks |
| **the last machine** | | the root's, which took 116 s | the same |

| seconds over the limit | cause |
|---|---|
| 32 | Storage serves 60,000 more operations than the fewest: looks at ancestors, and stats of chunks. The hold is at its cap. |
| 48 | Nodes have the software, yet their ranks take that long. treecache uses 125 CPU seconds a machine then, and ranks 31. Unknown misses, opens that wait for the node's disk, and cores that are kept awake are all in that. It was not profiled. |
| 68 | The root's machine loads its software last. Its host took only 3% of its time, so this is our own work. Machines sent 35 MB/s each meanwhile, and took in 5. It was not traced. |
| 14 | That machine's shards. |

So storage and the root's link are no longer what the job waits for after the hold. **The next thing to profile is the software's phase on a node, and on the root's above all.**

### After readers had to check their own reads

[A reader now forces a stat too](bugs/reader-on-clone-mixes.md). **The question for the same cluster:** what does that cost the main job, with the 16 readers that the report advises?

This is **one run** of 09e7c8d7, on 40 other machines, with the command above and `--readers=16`. So the build, the number of readers and the machines all differ.

| | 40 readers, 3c9ca501 | 16 readers, 09e7c8d7 |
|---|---|---|
| **the slowest rank, s** | 321.5 | **454.9** |
| over storage's limit of 160 s | 2.0 | 2.8 |
| the root's link alone, with one reader | 288 | 268 |
| the hold; storage's operations a second in it | 192; 1,927 | 243; 1,746 |
| operations in all; of other machines than the root's | 379,476; 210,977 | 435,367; 256,339 |
| times that the network carried the input in the hold | 1.5 | 2.4 |
| software done: half of the machines; 90%; the last | 240; 265; 308 | 298; 400; 436 |
| input done | 263; 287; 322 | 318; 416; 455 |
| the most fetches of one item | 1 | **2, with no fault dealt** |

Every byte was right, and no call failed. The hold grew by 51 s. The readers' stats explain about 23 of those, and the root's host took 22% of its cores' time.
With fewer readers than nodes, each chunk also makes a trip from its reader to its replica.

**The larger loss is the tail:** several machines took 165 to 193 s over software that took the middle one 54. They were 15% idle and 13% waiting for their disks, and their hosts took little. Their ranks needed 42 to 54 CPU seconds, against 35.
Neither that nor the second fetch was traced. One reader was not run on these machines, so **these runs do not show how much `--readers` gains for the whole job.** They show only a hold that is shorter than one link would allow.

## The software's phase, profiled

**The question for the same cluster:** what do a node's processes do while its ranks load software that it already has, and why do some machines take three times as long?
It depends on a machine's own RAM, disk and cores being as full as 200 GB makes them, so it takes the 40 machines that can keep that much.

[After the hold](after-the-hold.md) has the answer, and three mends. The job then took 288 s.

**One more question for those machines:** does the same job from a snapshot, whose software costs storage next to nothing, come near the input's 97 s?
