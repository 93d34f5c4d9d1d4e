# Filling a capped link

On 8 to 30 namespaces with 1 Gbit/s links, 1 GB took 13.4 to 15.4 s, where a staged chain takes 8.9 s. The start takes
0.63 s and TCP's headers make the transfer 8.4 s, so nothing can beat about 9.0. The root's uplink, every downlink and,
from 16 machines, every interior uplink must be full all the time. So time that is lost once is never made up.

I logged when each node asked for and got each chunk, and counted arrivals for each quarter second. That showed five
causes, each hidden by the one before. Unless a figure says "quiet", the machine had a load average of 15 to 60.
Quiet figures come from 8-core machines, with slower links so that the cores were no limit.

## 1. BBR halved the root's uplink

Nodes got 4 to 17 chunks a quarter second while the root read storage, and 28, the whole link, from the moment that it
had finished. No packet was dropped. `ss -ti` on the root showed round trips of 18 ms, a least round trip of 0.03 ms, and
windows of about 100 packets. Acknowledgements queue behind storage's data on the root's downlink, and BBR sizes its
window for the least round trip.

| 8 machines | BBR | Reno (kept) | CUBIC |
|---|---|---|---|
| seconds | 13.58 to 16.15 | 10.82, 10.93 | 10.78 |

CUBIC was no better on quiet machines either, and only Reno is open to every user. This overrides a site's choice, such as
DCTCP, for treecache's own connections.

## 2. Reno shared the uplink unevenly

A connection that had lost a packet kept a small window for seconds. Its stripe fell behind, and the last chunks came down
that one stripe at a sixth of the rate. A limit on the send buffer gives each connection the same bytes in flight.

| quiet, 8 machines, 500 Mbit/s, floor 17.4 s | seconds |
|---|---|
| `TCP_NOTSENT_LOWAT` of 256 KiB (71d9236, removed in 079af11) | 20.13 to 21.02 |
| `SO_SNDBUF` of 400 KiB (kept) | 19.71 to 19.88 |
| 208 KiB, which is all that many kernels allow | 19.56 to 20.16 |
| 128 KiB | 19.27 to 19.65 |

A small buffer limits a long path. On real machines 1 ms apart, 208 KiB took 4.63 to 5.62 s against 4.44 to 4.82 with no
limit, and on three machines 5.52 and 6.03 against 5.04 and 5.06. A sitting on slower machines could not tell 208, 400 and
no limit apart. Links inside a machine are left alone.

## 3. Keepers' copies went first, and twice

The root's own ranks need no link, so they run ahead, and keepers ask for what those have read. Links sent items in the order
in which they became ready, so a chunk that ranks waited for could sit behind hundreds of others: one waited 12 s.
A spare that took over 2 s was also sent again, by its first keeper. That slowed the root's link to its neighbour, which made
more spares late. One file took 10.95 to 22.49 s, by whether this began.

Now a link sends what is due first. Reading ahead is due when asked for, a keeper's copy 2 s later, and a repeated request
brings a queued item forward. A spare that is on its way through the tree is waited for. The root's lead is bounded as well:

| storage faster than the links, one run each | seconds |
|---|---|
| the root may be an eighth of its cache ahead of the keepers | 11.04 |
| the same, with keepers' copies due after 8 s | 10.30 |
| at most 128 MiB ahead (kept) | 10.13 |

Where storage shares the root's link, the order alone is worth little: 10.67 to 11.28 s without, and 10.62 to 10.76 with (quiet).

## 4. The trees ran dry at each file's end

That is in [read-ahead](read-ahead.md#from-one-file-to-the-next). It is worth about 1.3 s.

## 5. The root's reads ended late and out of order

Its 28 reads of storage shared one link, and took from 0.02 to 0.8 s each. A reader waits for the oldest.

| reads ahead at once | 312 MB, floor 3.26 s | 1 GB |
|---|---|---|
| 28 | 3.92 to 4.20 | 10.22, 10.28 |
| 16 | 3.65 to 3.79 | |
| 12 | 3.61 to 3.99 | 10.05 |
| 6 | | 12.02, 12.37 |
| 12 while they queue, else up to 32 (kept) | 3.67 to 3.83 | |

Six are too few, because each read's grant and proof also wait in the root's full uplink.

## Where that leaves it

| 1 GB at 1 Gbit/s, load average 20 to 85 | before | now |
|---|---|---|
| 8 machines | 13.44 to 14.41 | 9.67, 9.71, 9.76, 10.18, 11.00, 12.07 |
| 16 | 14.68 to 15.40 | 9.94, 10.12, 10.15, 10.19, 11.07 |
| 30 | 14.65 to 17.77 | 11.51 |

What is left is the time for the first chunks to cross storage and two or three hops, about 0.3 s, and
ranks that finish after their links do. Thirty namespaces write 60 GB of fresh page cache, so there the cores are a limit too.

The run of 12.07 s shows what a send buffer cannot mend. One of the root's connections carried under half its share from the first
second, and gained speed in a straight line for 8 s. That is how Reno behaves after a loss while its window is small, though I did
not catch the loss itself: 14 short runs showed none. Sending a lagging stripe over a second connection is untried.

| quiet, 8 machines, 400 MB at 400 Mbit/s, floor 9.0 s | before | now |
|---|---|---|
| one file | 16.71, 18.14 | 9.76, 9.80 |
| 8 files, storage faster than the links | 16.38, 16.56 | 11.06, 11.16 |
| 80 files | 13.29, 13.31 | 11.29, 11.49 |
| caches of 128 MiB | 13.91, 13.97 | 12.11, 12.47 |
| 2 shuffled epochs, some ranks 3 s late | 16.42, 17.01 | 13.56, 14.44 |
| the same with caches of 128 MiB | 19.99, 20.28 | 19.13, 19.39 |
| 250 MB at 200 Mbit/s, floor 11.1 s | 17.69, 18.53 | 12.93, 13.16 |

Each byte was fetched once in all of them. Small caches allow only a small window. At 5 Gbit/s, on a very busy machine, 1 GB took 3.26 and
3.54 s where it had taken 4.00 and 4.15.

On 16 real machines of 4 cores, each sitting had different processors, and traffic went through tunnels that use the same cores.
Plain TCP is each machine sending to the next while it receives from the one before.

| plain TCP, MB/s: least, median, most | storage | before | now |
|---|---|---|---|
| 91, 193, 285 | over the network | 12.64, 13.96 | 8.77 to 9.41 |
| | computed at the root | | 4.74, 5.31 |
| 129, 170, 291 | computed at the root | 5.23, 6.74 | 4.63 to 5.62 |
| 48, 105, 251 | computed at the root | 7.81 to 8.43 | 6.81 to 9.73 |

So every node gets at least what the slowest machine's TCP does. In the last sitting nothing was gained, and the cores were the likely limit.

## Compression

S2 makes software about 2.4 times smaller for 2.4 ms a megabyte, and gives up on random bytes in 0.03 ms. Live `stack` of 2,000 files, on 8 quiet machines:

| link, and storage | never | always | after one slow MiB (25d816c) | after two (kept) |
|---|---|---|---|---|
| 200 Mbit/s, sharing the root's link | 12.5 to 13.8 | 10.0 | 10.5, 10.7 | 10.5, 10.6 |
| 200 Mbit/s, faster | 11.2 to 12.0 | 5.8, 5.9 | 6.7 | 6.5, 6.7 |
| 1 Gbit/s, sharing | 9.0 to 9.8 | 8.0, 8.4 | 9.3, 9.5 | 8.2, 8.7 |
| 1 Gbit/s, faster | 7.7 to 8.6 | 6.2, 6.3 | 7.2, 7.4 | 7.7, 8.2 |
| 10 Gbit/s, with "never" on the same machine | | 6.1, 7.0 against 5.8, 5.9 | 6.6, 6.9 against 6.1, 6.3 | 6.4 to 6.9 against 6.6 to 7.3 |

Each of the last three columns is a different sitting, and "never" spans them, less first runs on fresh memory. Busy cores made single
samples slow, which set compression off on fast links. The rule that is kept gives up most of the gain at 1 Gbit/s to avoid that.

## Cut-through, and the size of a chunk

The prototype (a4fb824, removed in a7a3a40) passed each 128 KiB of a chunk on as it arrived. For other sizes only the constant changed, and the count of
items that fills a link. These ran in turn on 16 real machines capped at 1 Gbit/s.

| 1 GB | slowest | median | storage operations |
|---|---|---|---|
| whole chunks of 1 MiB (kept) | 10.02, 10.12, 10.44, 10.34 | 9.47 to 9.69 | about 1,300 |
| cut-through | 9.88, 9.83, 10.19, 10.07 | 9.46 to 9.71 | about 1,300 |
| chunks of 256 KiB | 9.77, 9.62, 10.11, 9.61 | 9.17 to 9.49 | about 4,250 |
| chunks of 4 MiB | 10.30, 10.43, 10.21, 10.17 | 10.02 to 10.21 | about 1,170 |

With 250 MB through deeper trees, of fan-out 2, cut-through took 2.83 to 3.01 s against 3.21 to 3.41. So it saves 0.25 to 0.4 s, which should be once a job, and less
on a faster link. That does not pay for a second way in which items travel, and for a slow child's pieces held in memory.

Small chunks save about 0.45 s, but storage at 2,000 operations a second could then give at most 500 MB/s, where it now gives 1.5 GB/s.

## Wrong guesses, and what did not pay

- I first blamed the ends of files, and then keepers alone. Mending both changed nothing (15.2 to 16.2 s) until BBR was found.
- 16 stripes of fan-out 16 took 11.55 to 11.94 s, against 10.54 to 11.27 with the default (quiet, 16 machines).
- A profile shows no one cost for each byte that stands out: sockets, ciphers, and the cache file's copies take similar parts. Nothing there was changed.
- Serving children one after another was not tried. It could save only part of that 0.3 s.
