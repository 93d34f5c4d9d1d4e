# Why does a node that falls behind stay behind?

One machine of 16 [never finished 200 GB in step](proof.md#runs-that-did-not-end), and had waited for its disk for a third of the time.

A slow disk alone, of 25 MB/s, cost all nodes 4% and left none behind. With a late start as well, one straggled. These are 8 namespaces at 500 Mbit/s on four cores, with 1.5 GB of input, caches of 400 MiB and arenas of 128. Two nodes start 6 s late.
A build for the purpose held one of their disks to 12 MB/s, for reads and writes together.

| | slowest node, seconds | median |
|---|---|---|
| no slow disk | 37.4 | 35.0 |
| a slow disk | 55.6, 56.1 | 37.8, 37.2 |
| **the same, and a busy disk is passed over** | 40.4 | 36.9 |

A late node is still a parent and a keeper, so about a third of the stream reaches it early, and goes to its disk. It always tried that disk first. Its reads queued behind its own writes, its window waited for them, and its link was half idle.

Now a disk is busy while any call on it has taken over 100 ms. Meanwhile a chunk is sought at its keepers first, and on the disk only if they lack it, so this never costs a fetch. Nor is a chunk in transit written then. The two were not timed apart.
If all disks are busy, nodes read each other's, which costs links and gains nothing. With 150 ms added to every call, late nodes received 1.18 GB for 1 GB, and the others 1.07.

That uncovered a fault. A kept chunk that came again while it lay on disk got a new segment, and lost its class if memory had no room for a last copy. It now gets a frame for the segment that it has.

- I suspected the window for keepers, which holds what arrived in the last 100 to 200 ms. With those slow calls on all disks, and a start 12 s late, a window 2.5 times as wide took 33.3 s for 33.6. It was not kept.
- The 200 GB were not run again, so this is a cause, and may not be the only one.

## Left: very uneven uplinks

With `--uneven 8`, uplinks are 7 to 59 MB/s, and their mean needs 45 s. All nodes then end late, whatever the disk. Builds before and after this change differ in others too.

| slowest node, seconds | before | after |
|---|---|---|
| no slow disk | 131 | 117 |
| a slow disk | 119, 127 | 131, 131 |

The slowest call took 5 to 13 s. In three of those six runs something was fetched twice, in both builds, probably as weak nodes [stepped back](comparing-uplinks.md).
The one node that was traced spent its last minute mostly waiting for keepers, at times with nothing arriving. A search always asks the first keeper first, and has no relays, so a weak keeper probably paces all who have left their trees.
Asking the keeper that owes fewest answers is the next thing to try.
