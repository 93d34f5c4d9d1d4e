# Where does the root's link go in a whole launch?

The stack and 200 GB in shards took [1.8 times the root's link](eight-machines-third.md) on 16 machines. The last rank had its stack after 70 s, the root's own ranks ended early, and calls took up to 13.8 s with no fault.

Two trials looked for the causes. One build logged the root's rates, windows and queues every 2 s, and any request that a rank had waited 2 s for.
The simulation got ranks that read as `launch-parts` does: one part of each file, through the real read-ahead rule. That part is 15 MiB on 16 nodes, and 1.9 MiB on 125. Its tests had long shards and a fixed read-ahead, which hid most of what follows.

Only separate machines can say whether the root is short of cores, of room in a window, or of peers that keep up. So 125 of them ran the logging build.
[Later runs on real machines](many-machines.md) showed less traffic from the changes below, but no gain in time.

## The account

This is 80 GB from a remembered snapshot, with 4 ranks a machine, before the changes below. It took 154 s. Plain TCP carried 1,354 MB/s from the root, for a limit of 58.6 s.

| seconds | what happens | MB/s from the root | what limits it |
|---|---|---|---|
| 0 to 40 | ranks are held, and the stack is warmed | 355 | the root's cores: under one is idle, and its host takes up to two |
| 40 to 88 | input goes straight to keepers | 750 | those cores, of which 0.9 is idle, or its windows |
| 88 to 94 | ranks load their stack | 640 | the cores |
| 94 to 104 | the first rank's first read has stopped the walk | 335 | too few requests |
| 104 to 145 | all ranks read | 605 | the connection to the weakest head |
| 145 to 154 | the last ranks end | 60 | stragglers |

**The root sends almost nothing twice**: none of the early input, and up to 5% for 20 s after one head was replaced. So my guess that early input is sent again was wrong.
In a small job the root's own ranks end early because they need no link, and that costs the others nothing.

A run of 150 GB changed the root's rules every 10 s, so that all took turns on the same machines. Each early figure is of one turn.

| mean MB/s | early input, beside the stack | ranks read |
|---|---|---|
| as it was | 584 | 635 |
| 219 MiB unkept, for 170 | 625 | 646 |
| at least 48 calls and 160 reads | 636 | 618 |
| both | 648 | 629 |
| no proxies | | 651 |

**No window was the limit once ranks read.** For most of that time nearly every chunk went down its tree, and two or three heads had over 100 MiB queued between them, while the root had a core idle.

## What was changed

| cause | change | gain alone |
|---|---|---|
| A short shard begins with a read of a slice. A chunk that a node fetched to cut one named no reader, so the root lost its evidence of shards, and used the trees for all | in a job of over 64 nodes it names that node | 66 nodes in namespaces, 10 GB: of the last 1,000 chunks, 940 left the trees, for none; 26.0 s for 27.7, where the link was nearly full already. Simulated on 125 with shards of 0.8 MiB and connections of 90 MB/s: 21.8 s for 25.3 |
| Each shard of such a job passed one of ten fixed proxies, so the weakest paced all | up to 300 nodes, the root goes round a proxy that has 24 MiB unconfirmed | simulated on 125, where the link needs 25.5 s: with a proxy of 60 MB/s, 26.0 s for 34.5; of 30 MB/s, 26.6 for 52.9; with all connections at 75 MB/s, 26.1 for 30.3 |
| A rank that is behind begins where its neighbour has ended. It went on with that run, which was past a shard's usual end, and so had a window of 2 MiB. It never caught up | a shard's length counts from where another thread took the run up | simulated on 16, where the link needs 50.5 s: with round trips of 6, 15 and 36 ms, 52.0, 54.1 and 73.9 s for 52.9, 60.5 and 87.5 |
| A demand that reached the root before the keeper had asked for the chunk was forgotten | the root remembers it | simulated on 16: the slowest call takes 0.3 s for 1.5 |
| A busy root's memory turns over in about a second. An item that left it while queued was queued again at the back, and without its rank's demand | it stays urgent, and an item of up to 512 bytes waits in no queue | not timed |

The last row is my best explanation of the calls of 10.9 and 13.8 s, which **I did not reproduce**. A search for a chunk's only copy is given up after 10 to 12 s, and with 200 GB on 16 machines the root has such copies on its disk.
On 125 machines, a file's entry waited over 4 s at the root, behind a queue of one second.

### What they cost

Each is one run in namespaces at 1 Gbit/s, or at 4 for 66 nodes, on a busy machine.

| seconds | before | after | the changes between |
|---|---|---|---|
| `input`, `random`, `strided` and `mmap` on 6 | 7.2, 6.8, 5.6, 1.4 | 6.5, 7.0, 5.7, 1.1 | third and fourth |
| `parts` on 8 at 3 Gbit/s, two runs | 13.3, 11.8 | 11.9, 13.2 | the same |
| a first launch, and a snapshot's, on 8 uneven links | 5.8, 3.6 | 5.7, 3.6 | second and fifth |
| `parts` on 6, with the root's process killed | 6.0 | 6.1 | the same |
| `random` on 66 nodes, of 1 rank and of 4 | 17.1, 31.4 | 14.1, 27.7 | first |

Going round proxies gives the root more connections, and each a smaller share. On 125 simulated nodes with the root killed, the slowest call took 3.7 s for 3.0 at 500 MB/s, and 1.5 s either way at 1,000. With a head paused it took 2.5 s for 2.4.

**On eight separate machines they gained nothing.** The stack and 40 GB took 93.9, 88.1 and 80.8 s at b209710, in turn with 80.7, 82.6 and 84.7 at fc9bc01. The first of all was on cold machines. The first two changes do not apply at that size.

## What was not kept

These are simulated.

| trial | result |
|---|---|
| no proxies up to 300 nodes | As fast, and 3.9 crossings for 4.5. But the trees starve on slower links: calls of 3.1 s for 1.7 |
| the idlest proxy of the root's column, or of two in the keeper's row | With a proxy of 30 MB/s, 26.5 and 27.9 s. With connections of 75 MB/s, 27.8 and 26.1. Going round does as well as the better in each |
| going round a proxy at 16, 32 or 48 MiB | With connections of 75 MB/s, 25.9, 27.7 and 29.5 s |
| a chunk's second reader is no evidence against shards | 2% at most. Heads had not lost their evidence; the root had |
| unkept may be what is confirmed in 400 ms, not 200 | 2% at round trips of 15 ms and 10% at 36, but a lost root costs 303 second fetches for 140, and real machines gained next to nothing from more room |

## What is left

- **The root's machine gives about 800 MB/s at best**, when it does nothing else, and three of its four cores are then busy. The cache process takes 1.1 of them. That is 1.7 times plain TCP's limit, so 1.2 is out of reach on such machines.
- The walk still stops at the first rank's first read, which cost about 5 s.
- Demands pass all else on a link for as long as they fill it. Reads ahead then waited 20 s for a weak head, and held most of the root's window.
- With 64 ranks a machine and 40 GB, the input had come after 77 s of 206. The rest is ranks loading their stack; the root's machine had no idle core until its own had.
