# What is left of a streamed byte's cost on a node?

The aim was 3 CPU seconds a GB, with four ranks in step. It was missed: treecache takes about twice what a bare node with direct I/O does, where it took over three times.

## The race

Two nodes on eight cores of a large machine read 8 GB, with four ranks each, reads of 1 MiB and a CRC. Both nodes keep every chunk, so both write all of it to disk.
Other work loaded the machine three or four times over, which inflates every row. One run each, in one sitting; the second row includes the new wire.

| | CPU seconds a GB for each node, ranks included |
|---|---|
| 4be865c | 8.7 |
| now | 5.3 |
| the bare node, with direct I/O, no disk and no storage | 2.6 |

On a small machine that is a job's only node, 12 GB went from 27.8 and 27.9 s to 23.4 and 22.5, and from 4.5 CPU seconds a GB to 3.2, without the ranks'.

These are profiles of one node on four cores, in CPU seconds a GB.

| part | before | now | what it is |
|---|---|---|---|
| the disk tier | 1.0 | 0.25 | pinning the arena's pages |
| the front | 0.8 | 0.6 | one copy with its digest, and the kernel's copy |
| the mount's pages, taken and dropped | 0.95 | 0.9 | FUSE has only pages of 4 KiB, also on Linux 7.3 |
| four ranks | 1.5 | 1.4 | their own copies and checks |

The last two rows alone are over 2. Only direct I/O removes the pages, and [it cannot be had](streams.md#the-mounts-page-cache). To reply straight from the arena would
save at most the front's copy, 0.1, and need frames pinned across processes. It was not built.

## Direct writes to the disk tier

An [earlier try](input-rate.md#what-failed) ran at one writer's speed. ext4 writes side by side only to blocks that are allocated:

| 1.6 GB, on this machine's disk | GB/s | CPU seconds a GB |
|---|---|---|
| buffered, into memory that was in use | 3.5 | 0.41 |
| direct, with one writer; four | 1.4; 2.0 | 0.11; 0.14 |
| direct after `fallocate`, with four; eight | 2.2; 5.2 | 0.11 |

Small items stay buffered, since each read of one loads its whole segment. So do chunks that ranks have only begun, or that came back.

A slow disk needs the page cache for bursts. I first used it whenever the node was behind. But on fresh memory buffered writes were slower than the disk, and six writers spun on the file's
lock, so a node that fell behind stayed there: 24 GB took 59 s. Then only a direct write of over 10 ms let blocks go to the page cache, one writer at a time, and that took 19 s.

That held a large node to its disk's pace. Six writers on a disk of 1.1 GB/s take 6 ms each, so the page cache took little, and keepers waited for the disk half the time.
Now any such wait gives all writes to the page cache for five seconds. These are 16 ranks in step on 32 quiet cores, one run each.

| seconds | 20 GB | 40 GB |
|---|---|---|
| 4be865c | 16.4 | 30.8 |
| the page cache after a write of over 10 ms | 17.2 | 34.1 |
| after one of over 2 ms | 17.8 | |
| while there is a backlog | 15.5 | 32.5 |
| from a wait until the backlog is gone | | 32.9 |
| **for five seconds after a wait** | | 31.5 |
| always | 15.6 | 31.1 |

Short turns gain less, probably since the two kinds of write wait for each other on the file's lock. With four ranks on four of those cores, 4 GB took 5.3 and 5.9 s before, and 6.5 and 5.4 after,
with 10.2 and 11.8 CPU seconds against 12.9 and 11.0. No small machine and no real slow disk was timed.

## One detector

Reading ahead and the pager each followed runs of reads. Now a stream has one window, whose near end the helper reads into the page cache. Without that, 12 GB on one large node took 24 and 29 s, against 10 and 12.

- The front still has to learn how far ranks have come, so a page is still left out every 8 MiB. It is now a chunk's last. The chunk then counts as unread until ranks come, and no copy of the page is needed.
- `POSIX_FADV_SEQUENTIAL` doubles the helper's requests to 256 KiB, which is the front's gain above.
- Large files inside saved snapshots are no longer paged. They were not timed.
- The count of unread chunks never fell, so one look at many headers slowed all later streams. I weighed expiry by time, which a slow scan defeats, and by later use, which recovers too slowly. Now, once
  more than the budget has been wasted, a stream is fetched up to where earlier ones ended, and in full once it has gone twice as far. That also stops at the ends of shards.
- Fetching the rest of a small file after many seeks stays, since it [halves](read-ahead.md#scattered-reads) `random`.

## What else it cost

Small machines, 4be865c and then all changes up to this entry. Runs a few minutes apart differ by up to a half.

| seconds | 4be865c | now |
|---|---|---|
| `random`, 4 KiB | 5.6, 6.7, 6.0 | 5.5, 5.4, 5.7 |
| `mmap` | 0.81, 0.78, 0.75 | 0.75, 0.72, 0.73 |
| 100 ranks in step, 1 GB | 9.7, 9.4 | 10.5, 9.1 |
| the same on another machine | 13.8, 16.0, 13.1, 14.2 | 15.4, 14.7, 15.0, 14.3 |
| `parts`, 16 ranks on one node | 14.7, 13.8 | 11.7, 11.6 |
| `samples`, 128 files of 62 MB | 12.8, 10.9 | 10.6, 9.8 |
| four shuffled epochs over 6,000 small files, four nodes | 21.5, 19.4 | 24.9, 26.1 |

The last row looked like a loss, so three builds then took turns on three sets of machines. Before the new pager they took 25.8, 20.6 and 21.5 s; before direct writes 31.7, 16.8 and 19.2; and now 34.0, 20.9 and 16.9.
The round mattered, and the build did not. 100 ranks were level in the same way.

## One large node

The whole launch in step was to take 1.15 times storage's floor. That was not shown. The best run of input alone, on a machine whose cores were all busy, took 18.7 s for 24 GB, or 1.6 times the floor.
There each rank used 0.45 CPU seconds a GB, where storage allows 0.48, so almost any sleep of a rank adds to the launch. The helper's four threads also spent 0.5 spinning on locks.
Two or three threads, and a lead of 34 or 48 MiB, were tried. The noise hid any difference in time, so nothing was changed.
