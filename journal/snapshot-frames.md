# Codec, frame size and layout of a snapshot

Every node pays to decode, and every link and the storage budget pay for a poor ratio. All figures here
were taken on a busy 32-core machine (load 15 to 140), so they rest on CPU time and counts where they can.

## Codec and frame size

Samples of a compiled conda environment with torch: 45 MB of files up to 32 KiB, and 111 MB of larger ones.
Ratio, then MB decoded for each CPU second. The race is commit 4f12078, removed in b427302.

| codec | small, 8 KiB | small, 32 KiB | small, 128 KiB | large, 32 KiB | large, 128 KiB | large, 1 MiB |
|---|---|---|---|---|---|---|
| zstd fastest | 2.70, 511 | 3.10, 753 | 3.37, 949 | 2.75, 844 | 3.10, 961 | 3.36, 1183 |
| zstd default | 2.83, 546 | **3.27, 745** | 3.57, 1003 | 2.93, 838 | **3.27, 1081** | 3.56, 1165 |
| zstd better | 2.88, 464 | 3.36, 835 | 3.68, 1465 | 2.97, 681 | 3.31, 935 | 3.63, 972 |
| zstd, raw literals | 2.40, 812 | 2.88, 1065 | 3.27, 1234 | 2.64, 978 | 3.01, 1118 | 3.32, 1101 |
| S2 | 2.13, 1097 | 2.41, 1181 | 2.66, 1268 | 2.11, 1281 | 2.34, 1320 | 2.47, 1600 |
| S2 better | 2.28, 953 | 2.68, 1051 | 2.99, 1127 | 2.32, 1302 | 2.57, 1342 | 2.74, 1193 |

I expected S2 to decode twice as fast. On the bulk of the bytes it is 22% faster and 40% larger, so zstd stays. "Better"
halves the speed of saving for 1% on large files. A small file read alone costs its whole frame: 44 µs at 32 KiB
against 130 µs at 128 KiB, for 8% of the ratio on a small share of the bytes. Large files get 128 KiB, the
kernel's read-ahead, since 1 MiB would make a page fault cost 0.9 ms.

Frames are checked in their stored form with XXH3-128 (11.7 GB/s, on a third of the bytes). BLAKE3 ran at 2.3 GB/s on
pieces this short, which on decoded bytes would have added half to the cost of decoding. It would buy nothing,
since whoever can write a frame can write the manifest. BLAKE3 addresses chunks, where a collision would matter.

## Layout

`import torch, scipy.stats, pandas, sklearn.ensemble` on one node, which reads 217 MiB:

| layout | fetched | storage calls | cache hits |
|---|---|---|---|
| no snapshot | 421 MiB | 15,432 | 42% |
| directory by directory | 271 MiB | 676 | 94.6% |
| the same, with all `.pyc` files together | 273 MiB | 682 | 94.6% |
| recorded order | 156 MiB | 372 | 99.2% |

I was sure that gathering compiled Python would pay. It did not, since `__pycache__` has gathered it already, and
4614941 removed it. The 271 MiB is about four times the compressed size of what is read: ranges are 1 MiB, and the live view reads ahead.

## Decoding ahead

A reader that has gone through n frames in a row gets up to n-1, and at most 8, decoded on other cores. One
reader in order rose from 630-820 MB/s to 2,160-2,360 with the first, slower ramp of n/2. Reading all of the 6 GB stack
in the benchmark's order, without FUSE, keeps the reader waiting 2.6 s and takes 7.1 CPU seconds. It was 3.0 s before the steeper
ramp and before files of one chunk were decoded whole. A goroutine for each frame spent 7% of the front's CPU on growing
stacks, against 22% on decoding, so workers now stay.

## The manifest

Records stay encoded, beside 8 bytes of index each, and one pass checks them all. That takes 11 ms and 3.9 MB for 40,000
files, and 86 ms and 39 MB for 400,000 (`BenchmarkOpenManifest`). Loading directories lazily would be quicker
still, but then an impossible manifest would be found by a rank and not at the start.

## The first save

Lookups expire in 3 s, so a pass of stats before a pass of reads would cost 4 operations a file: 1.33 times the floor. The
order is therefore fixed from listings alone, and a small file is read with its entry. The full stack took 70.0 s and 134,406 operations
at 2,000 a second and a load of 15, which is 1.11 times the 63 s floor. At a load near 100 it took 78 to 82 s.

## Whole launches, on an overloaded machine

The load was 65 to 120 on 32 cores, so the counts hold and the times say little. Neither time target was met here.

| launch | slowest rank | storage operations | most fetches |
|---|---|---|---|
| full `stack`, 8 nodes, 2,200 MiB caches | 36.6 s | 3,358 | 1 |
| `import`, 16 nodes, no order | 14.1 and 14.9 s (warm disk: 10.3 and 6.9 s) | 508 and 521 | 1 |

In a 25 s run of `stack` on one node, from local disk, fetches were waited for during 1.4 s. The rank made 84,000 FUSE reads, mostly one after
another, and a small file took 275 µs, of which decoding explains about 12. So the next gain is in fewer and larger FUSE reads.
