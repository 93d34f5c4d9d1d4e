# Input on real machines: fresh memory

One copy of each streamed byte, in place of two, saved up to a fifth of the time, and broke promise 3. The code is in 74d9793 and a13b026,
and ed01abf removed it.

## The problem

On 16 machines of 4 cores, 4 GB of `input` got half of what plain TCP does, and a few machines took up to 5 s longer than the rest.
I sampled each machine's processes and memory twice a second, took profiles, and timed a plain write of 1 GiB on each.

| writing 1 GiB of a file | seconds |
|---|---|
| into memory that the virtual machine has not used lately | 2.3 to 3.4 |
| again, into the same pages | 0.04 to 0.10 |

A node filled 8 GB for 4 GB of input: the cache file's pages, and the mount's. Each is filled by one thread at a time, the first
under the cache's lock and the second inside the rank's `read`. On a straggler the cache process spent 13 s in the kernel, and the rank 11 s.
The first seconds of a run were quick, on memory that the run before had left.

The stragglers were mostly the machines with the slowest plain write. A second kind of straggler came in groups of seven or eight, once memory was
out of the way. That is the number of one machine's children, and in two sittings of three one machine *sent* only 230 to 330 MB/s of plain TCP. I did not
prove the connection. A stripe cannot go around a parent that is merely slow.

No other cost stood out: a cipher, a digest or a copy each took at most 2% of the cores. Past the kernel's network code, a byte is copied
three times on its way into the cache, three more to the rank, and about four for each child.

## Options

Seconds until the slowest rank is done, uncapped, with the median in brackets. Each column is one sitting. These prototypes were not committed.

| | first sitting | second |
|---|---|---|
| as it was | 19.95, 17.42 (16.5, 14.7) | 18.63, 18.55 (16.3, 16.4) |
| other threads fill the cache's pages ahead of the writer | 18.03, 18.21 (15.2, 15.6) | |
| items in transit reuse a ring of 400 MB | 19.70, 17.66 (17.4, 16.1) | |
| write and drop each segment 256 MiB after it is filled | 16.38, 17.69, 18.31 (13.9, 14.6, 14.3) | |
| drop the mount's pages behind the reader | 14.84, 17.52 (14.2, 13.7) | |
| both of the last two | 12.18, 13.98, 14.02, 13.75 (10.5 to 12.0) | |
| the same, with send buffers of 2 MB | 13.93, 13.54 (11.5, 12.1) | |
| **write and drop each chunk 192 chunks after a rank has read it** | | 14.10, 14.26 (13.6, 13.5) |
| and fill the cache's pages ahead | | 15.63, 15.24 (14.3, 13.9) |
| and drop the mount's pages | | 12.23, 11.95 (11.6, 11.4) |

- With the ring, nodes received 4.9 GB, and one run fetched two chunks twice.
- Dropping by age also dropped chunks that had come early, for a child or on a guess, and the front read them back. The kept rule goes by what ranks have read.
- Dropping the mount's pages too is the fastest, and the only one that passed 80% of 2 Gbit/s on 16 machines (18.66 and 19.20 s). But a second run then took
  7.17 s in place of 0.92, and the mount's pages are the largest cache that a node has. It was not kept.
- Switching off the cache file's read-ahead saved 0.7 GB more, and no time: 14.56 to 15.10 s against 13.90 to 14.42.

## The result

A node fills about 5 GB in place of 8. All of this is one sitting, in which the machines grew slower. Before is ffbfbb3, and now is that with 74d9793 to a13b026.

| 4 GB, 16 machines | order | before | now |
|---|---|---|---|
| uncapped, without the blank page below | in turn | 19.36, 18.57, 17.40 | 14.15, 13.90, 14.42 |
| uncapped | in turn | 17.64, 17.20, 17.52 | 16.65, 14.63, 16.24 |
| uncapped, later | each after itself | 26.26, 26.34, 25.79 | 20.31, 20.15, 20.75 |
| 2 Gbit/s | in turn | 21.01, 22.76, 24.70 | 23.06, 24.93, 21.93 |
| 2 Gbit/s, later | each after itself | 25.74, 28.37, 28.28 | 21.59, 21.63, 22.06 |
| 1 Gbit/s | in turn | 35.28, 35.47, 35.27 | 36.59, 36.69, 36.72 |
| 1 Gbit/s | each after itself | 36.30 | 34.54, 34.37, 34.80 |

I first took the runs in turn at 1 Gbit/s for a loss of 1.3 s. But whichever build follows the old one is slower by that much, probably while the machine
hands 8 GB back to its host. After the same build, the two are level there.

## What it costs

| 16 machines | before | now |
|---|---|---|
| small `stack` | 4.84, 4.93, 4.86 | 5.17, 4.54, 4.81 |
| small `mixed` | 3.79, 3.08, 3.07 | 3.70, 3.55, 2.98 |
| the rest is without the blank page: 2 shuffled epochs, late ranks, caches of 1 GiB | 23.30, 22.43 | 21.91, 21.36 |
| 4 ranks a node, one 8 s late; then the median of a second run | 19.29; 0.48 | 15.20; 0.46 |
| disks of 100 MiB/s: 1.4 GB, late ranks | 9.15, 9.13 | 8.88, 8.76 |
| disks of 100 MiB/s: 4 GB, caches of 1,200 MiB | 17.43, 16.29 | 15.02, 20.07 |

Each item was fetched once in all of them. A stream is now written to the cache's disk, which a short job used to escape.

A slow disk showed a trap. An item's last page is only partly written, so in a reused segment the kernel first read it from the disk, under the cache's lock.
The writer now blanks that page first. One run each, at 1 Gbit/s with caches of 1,200 MiB:

| disks | before | without the blank page | with it |
|---|---|---|---|
| 100 MiB/s, 4 GB | 36.12 | 36.94 | 35.70 |
| 150 operations a second, 3 GB | 50.83, with a change of root that I did not explain | 79.67 | 42.87 |

Uncapped, the blank page may cost a little: 21.90, 21.89 and 21.28 s against 21.00, 21.52 and 21.13, with level medians.

## Why it was removed

The fault harness never met it, since its caches are below 1 GiB. An independent check gave four nodes 1 GiB each, and struck one's disk after the first of three epochs.

| the disk | with chunks dropped from memory | without |
|---|---|---|
| stalls for 45 s | a read there took 45 s | EIO at 25 s |
| the same, on the root | also 4 and 5 EIOs on healthy nodes | none |
| gives EIO | 363 to 376 refetches, and a third fetch in two runs of three | none |

The first two can also happen when the kernel drops those pages by itself, so [reads now have a deadline](cache-file.md#a-disk-that-stalls). The third has no such
remedy: a copy that is on one disk alone is less safe than one that is also in memory. The gain was in fresh memory that only virtual machines find
so dear, and there was none at 1 Gbit/s. That does not pay for it.
