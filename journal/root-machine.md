# Why is the root's link not full?

The stack and 200 GB in shards took [1.9 times the root's link](eight-machines-again.md#input-did-not-gain), and I took the root's cores to be the cause. **The larger cause was uneven queues.**

The question for separate small machines was whether, second by second, the root is short of cores, of requests, or of room in a window.
Four cannot say, since one peer takes at most about 210 MB/s, so three do not fill the root's link. It took eight, and one for storage.
Later they were asked whether the changes hold against the starting commit, with the best-linked machine as the root.

## The trace

A trial build logged the root's windows and its queue for each peer twice a second. This is 9491830 with the stack and 80 GB, where plain TCP carried 499 MB/s from the root.

| while | MB/s | MiB queued for each of seven peers | unkept, of 113 MiB |
|---|---|---|---|
| ranks load their stack | 250 to 375 | 46, 2, 2, 0, 1, 1, 3 | 81 |
| they read shards | 330 to 430 | 46, 37, 0, 0, 0, 1, 5 | 104 |
| in a shorter run, before the queues had drifted apart | 475 to 515 | 10, 9, 10, 8, 17, 4, 6 | 97 |

A connection there carries about 75 MB/s beside the others, so all must be busy. But the keeper after the root got the root's share too. Its queue grew until it declined copies, at three shares, and then the next one's did.
Those two held the whole window, and five connections idled. That is why the machine was only 76% busy.

**Nothing shows that the root had changed.** `tcbench` ends each machine's counts when its own ranks do, and the root's end first. Here it showed 54 GB sent of 82, and 1,600 operations from other machines, with one root throughout. Its line now says so.

**The late stack is that of the root's own ranks.** Two other machines had theirs after about 40 s and 45 s, and the root's after 65. Early input takes over half of that machine's cores. It costs nothing while other ranks keep the link full.

## What was changed

`parts` with 12 GB, where the root's link needs 21.15 s, and 24.2 with second copies of its own share. One run each, on the same machines, and each row has those above it.

| | seconds | slowest call | the root's CPU seconds a GB |
|---|---|---|---|
| before | 30.1, 30.2 | 2.1 | 2.56, 2.51 |
| **the root passes over a keeper or a head whose queue is long** | 26.4 | 0.84 | 2.45 |
| **2 MiB unsent in a socket** | 26.7 | 0.57 | 2.18 |
| **Reno from the first packet** | 24.8 | 0.54 | 2.11 |
| BBR in place of Reno; not kept, since it [halves a link whose other direction is full](capped-links.md) | 24.5 | 0.54 | 2.13 |

With the stack and 36 GB the first row took 110.6 s, the second 97.4 and the fourth 95.9. The link needs about 66 s, and 80 with second copies.

- A connection that began with BBR stayed paced after its change to Reno. The profile showed a timer for each packet.
- The unsent bytes follow each connection's rate, so slow links still have 256 KiB. In namespaces, `random` at 1 Gbit/s took 10.4 and 11.1 s for 10.5 and 10.0. A stream on uneven uplinks took 7.9 s twice, for 8.9 and 8.3.
- When caches are over half full, the root keeps its share of first copies. Those chunks went down their trees, and now go straight to a second keeper.

The rule that was kept moves the root's own share first, and to the idlest keeper. It ran on other machines, whose hosts were busy, with the best-linked as the root.

| seconds | the root's link; with second copies | 9491830 | with these changes |
|---|---|---|---|
| 16 GB | 16.4 to 17.8; 18.7 to 20.4 | 27.6 | 23.8, 27.8; and 36.9 while one machine lost two thirds of its time to its host |
| the stack and 50 GB | about 53; 63 | 150.1 | 113.5, with a quicker replay of snapshots too |

**So 1.2 is met for shards from a root of 500 MB/s, in one run. It is missed from one of 820, and for the whole launch.**

### What the rule costs

Readers ask the root last, or it would send a moved chunk again. Mending moves each copy back to its place, so a fault costs more traffic. These are simulated.

| | before | to the first keeper that is not busy | to the idlest | **and 10 MiB of slack for a hold** |
|---|---|---|---|---|
| times that a hold on 16 uneven links is carried, with a node paused | at most 2.14 | 2.38 | 2.26 | under 2.2 |
| shards on 8 nodes with a link that falls to 1 MB/s; seconds in 70 runs | 15 to 30 | 9 to 19 | 12 to 19 | |
| their slowest call | 17.9 | 11.8 | 10.5 | |

Shards of 150 nodes are carried 3.95 times, for 4.2. With a node of 8 killed they are carried 2.2 times, for 2.1.

In 8 namespaces on four cores in all, where one connection can fill a link, it gains nothing. Cores limit the last four rows, which are noisy. No run had an error, and only a lost root cost second fetches.

| shards, seconds | before | after |
|---|---|---|
| 1.5 GB at 1 Gbit/s; the slowest call | 13.9, 13.4; 1.0, 1.1 | 13.9, 13.7; 0.8, 2.3 |
| 2 GB, uplinks that differ by 4 | 12.4 | 12.8 |
| 3 GB at 3 Gbit/s | 13.5, 13.4 | 11.8, 15.8 |
| with a head killed | 15.3, 14.6 | 18.8, 14.1 |
| with a head paused | 14.1, 21.2 | 16.6, 14.8 |
| with the root killed | 16.6 | 14.3 |

My first form let shards go back to the trees whenever little was confirmed, as they always had. A crawling head then gave healthy nodes errors in 7 of 12 runs. So a chunk now avoids a busy head at any rate.
The weakness behind that remains: a hedge round a head goes to a node that asks the same head. Outside the simulation such a head [steps back](comparing-uplinks.md).

## The cipher

It is a quarter of the root's cache process, and a tenth of its busy machine. Nothing faster could be had.

| option | result |
|---|---|
| Go 1.27.3 | Its AES-GCM has no VAES either: at best 5.5 GB/s, for 5.3 |
| the kernel's TLS, or its cipher sockets | Not built into the kernel that I had |
| AEGIS-128L | The one established Go module was not available to me, so it is untimed |
| a source that is still in the core's cache | 4.4 to 5.3 GB/s, and 3.5 to 4.9 from cold memory. Not worth a sealed copy of all that is unkept |
| touching a part, or copying it, before it is sealed | 2.0 to 3.4 |
| sealing once for the whole way | The root seals each shard once already |

Four of the runtime's processors in place of 16 took 2.32 CPU seconds a GB for 2.42, and no less time. After the cipher and the sockets, no part of the process is over 8%.
One root with 16 cores was not measured again.

## What is left

- From the faster root, queues were even but often short, with 60 to 90 MiB unkept, and its link was two thirds full. Its machine had under a core idle while its own ranks ran, and one after.
  A larger window gained nothing while queues were uneven, and has not been tried since.
- Early input stops at the first rank's first read, while most ranks still load their stack. The link then ran a fifth below its rate for 20 s.
- With little input the root's own ranks end last: by 9 s with 36 GB.
- The first machine had nearly the worst uplink in two of three sittings, and the best had half as much again. A move was not built. It would first need a hand-over that fetches nothing twice.
