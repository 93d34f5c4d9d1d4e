# Answering a miss on the rank's own core

It made misses three times as fast, and broke promise 3. The finished code is in 6974cea, and 20b39a0 removed it.

## The problem

An ordinary user cannot mount an image, so each of `stack`'s 400,000 misses is a FUSE request. From a snapshot that took 35 s on
8 nodes, where root took 15. A profile showed little work in a miss. The rank's core went idle, the front's core woke, and then
the other way round.

I timed a client and a FUSE server of a few lines of C, on a quiet machine.

| server | µs a miss |
|---|---|
| blocks in `read` | 50 to 58 |
| polls, as [the front did](fuse-requests.md) | 19 to 20 |
| polls, while an idle-class process keeps the client's core awake | 20 |
| both pinned to one core | 8.4 |
| moves to whatever core the client is on | 56 |
| the same, in the idle scheduling class | 8 |

A server that follows the client chases it for ever, since Linux wakes the client on an idle core and not beside the server. But a core
that runs only an idle-class thread counts as idle. So the client stays, and nothing about the rank has to change.

## Other ways to avoid the requests

These were reasoned about and not built.

| option | why not |
|---|---|
| pin the rank | Its children and threads inherit the mask, and the launcher owns it. |
| an overlay in a user namespace | It [lost its race](kernel-lookups.md), needs a recent kernel, and shows other owners and change times. |
| push names into the kernel ahead of time | FUSE can store no negative entry unasked, and nobody knows which names will be missed. |
| FUSE over io_uring, which has a queue for each core | Only an administrator can switch it on. |

## What it took

I called the thread the shadow. Its first build (24c169f) took every short request of any thread that made four in a row.

| lesson | numbers |
|---|---|
| The usual reader must sleep meanwhile, or each request still wakes it. | 200,000 misses: 5.5 s, and 4.0 with naps of 1 ms. Polling took 7.0, neither 12.9, and an image 2.1. |
| The shadow must yield when it finds no request, or the rank can wait for the next tick. | 8 nodes: 26 s against 10.4 |
| It must stay pinned, and not only be moved. | 7.6 to 9.9 s against 4.0 |
| It must follow misses only. An import's requests are far apart and long, and the shadow only got in the way. | `import` on 16 nodes: 7.1 to 7.2 s before, 7.7 to 7.8 with it, and 7.3 with it switched off |
| It must rest when cores are busy. | With two busy loops a core, misses fell from about 20,000 a second to 5,000. Resting brought back 20,000. |

I nearly missed the last. Every benchmark had cores to spare, and I had assumed that an idle-class thread on a busy core simply never
runs. It runs just often enough to take a request, and the rank then waits for it.

How long that wait can be decided the rest of the design. The idle class weighs 3 against 1,024, so a preempted shadow waits about 340 of its
own slices for each rival on its core. With the usual slice of 3 ms and 50 rivals that is 50 s, and promise 3 is gone. An ordinary user cannot
take a thread out of the class again. So the shadow asks for a slice of 0.1 ms, and does not run on kernels that refuse one. It never waits for an item,
and takes no request once it has been kept waiting itself. With 100 busy loops starting and stopping on 2 cores, the slowest call was
0.52 s with the shadow and 0.53 s without.

| an ordinary user, 16,000 files from a snapshot, seconds | before | with the shadow, before it rested | as root, with an image |
|---|---|---|---|
| 1 node | 5.79, 6.22 | 4.20, 4.12 | 2.28 |
| 1 node on 4 cores | 6.53, 6.97 | 5.02, 4.64 | |
| 8 nodes | 11.97, 9.39 | 8.81, 7.54 | 5.50, 4.18 |

With resting they took 4.04; 5.08 and 5.36; and 10.13 and 7.24, in a later and noisier sitting. One Python loop alone went from 16,000 misses a second to
55,000, on 2 cores. What is left over the image is about 10 µs a miss, which is the C server's figure.

## Why it was removed

An independent check put the front and the busy loops in one CPU cgroup, as Slurm would. My own test had not. The front has a session of its own, so
the kernel's automatic groups had been giving it a fair share, whatever the class of its thread.

| busy loops a core, starting again and again | slowest call |
|---|---|
| 8, with a lookup in a directory of 25,000 names | 10.8 s |
| 16, 20, 32 | 36, 32, 51 s |
| 100 | 70 s, when the loops were stopped |
| 100, plain misses in a snapshot, four runs | 44.6, 29.4, 8.8, 5.6 s |
| 100, with no cgroup | 2.4 s |
| 32 or 100 in a cgroup, before the shadow | 2.0 s |

Twice the supervisor also killed the front as hung. My bound had assumed that the shadow does only microseconds of work while it holds a request. But it may decode
a listing, and even plain misses stalled, probably where it had to help the collector. Each millisecond of that costs 0.34 s for each rival.

| remedy | why not |
|---|---|
| answer only from a directory's hashes | Plain misses stalled too. |
| the reader answers a request that the shadow has held too long | The shadow can still hold a lock, or keep the collector's pause from ending. |
| a process of its own for the shadow | It would need the inode table and listings, and a request that it holds is still stuck. |
| run only while cores are idle | The stall starts at the moment when they stop being idle. |

None gives a bound, and nothing can raise the thread's class again. A thread that may be starved must never hold what a rank waits for.
What stays is a lookup that goes around go-fuse. That also mends one wrong answer: go-fuse claimed the name `.go-fuse-epoll-hack` in the top directory.

## What else did not pay

| trial | result |
|---|---|
| the warmer asks by `WILLNEED`, and does not read (24c169f) | 8 nodes: 6.98 s against 7.27 as a user, but 7.26 against 6.6 as root |
| no decoding ahead while other reads run (24c169f) | no change |
| naps of 0.2 ms; a longer stay; one more processor for the runtime | no change |
| bursts of 16 and not 4 | 7.98 s against 7.27 |
| READDIRPLUS for snapshots | `import` took 0.35 s longer |
| the warmer at a lower priority | no change |

## The image stays

I had hoped to come near enough to the image to delete it, and with it its different answers. Even with the shadow, FUSE took 1.5 to 1.8
times as long. I also judged that the answers could not be made the same, which was wrong: FUSE now gives the image's.
See [one set of answers](kernel-lookups.md#one-set-of-answers).

## A cost that I could not settle

With the shadow's build, `import` from a snapshot on 16 nodes took 6.87, 7.49 and 7.57 s against 6.47, 6.50 and 6.78 before, and live 11.58, 12.76 and 13.46 against 11.44, 11.91 and 12.54. Two of its three runs
had a busy host. Sixteen real machines leaned the same way. Its reader waited in `poll` and not in `read`, which may be why. After the removal the two builds were level: 7.05 to 7.37 s against 7.14 to 8.10.
