# One cache file that checks itself

## The problem

The front must serve cached data without asking the cache process, since that process may be dead
or stopped, and since each question costs two wake-ups. So two processes share a cache, and one of
them evicts. The same cache must be safe after a crash, a power loss, a damaged disk, and with
another job's files in its place.

## Options

None of these was raced. The choice was made on what each would have to get right.

| option | cost | trouble |
|---|---|---|
| a file for each item | create, write, close, open, read, close; fresh pages for each | 400,000 files a node to delete at the end; damage still needs digests |
| the front asks for each item, and pins it | a round trip for each hit | a stopped cache process stops hits too |
| a shared index with sequence locks, and a scan after restart | one read for each hit | three mechanisms: locks, the scan, and digests |
| a shared index that is only a hint, and digests on every read | two reads and an XXH3 pass for each hit | a 4 KiB read checks a 32 KiB block |

## Why the last

Once every read checks a digest that is salted with the item's name and the job, all the other
cases become the same case: a miss. A read that races with eviction, a torn index row, a rolled-back
disk and a stranger's file need no code of their own, and nothing is ever synced.

The first plan was BLAKE3, at 4.9 GB/s on one core. That is as dear as TLS, and would be paid on
each read and each send. Peers are already authenticated, so the digest only has to catch accidents,
and 64 bits of XXH3 for each 32 KiB do.

Evicting a whole segment means raising its epoch. Index rows of the old epoch stay behind, and turned
out to be just what keepers needed: a bounded memory of "this was here once", which sends a node to a
keeper and not up the tree.

## An index in levels

The first index was one hash table of up to 40 MiB, with buckets of 16 rows. It had two faults.

- The search for kept items read all of it, so an idle node showed 40 MiB more. Even without that, 6,000 items
  touch about 4,500 of its pages.
- A full bucket lost a row, even a last copy's. One node refetched an item, with no fault, at about 385,000 items
  in a million rows.

Remembering which buckets had been written would have cured the first, and a choice of two buckets would have put
off the second. Seven tables in series do both. An item takes the first empty row of its seven buckets, and the first
table is 1/256 of the whole. The final table takes no last copies, so there is always a row to overwrite that is not
one, and a keeper whose index is full says that it has no room. In the test, that first happens with over three
quarters of all rows taken.

An idle node now has 0.4 MiB of its index resident. The file-backed peak of a node on `import`, most of which is now
the program, fell from 86 to 24 MiB.

## Marks in place of hiding

The root used to hide what it had guessed, so that its own front had to ask and the first use could be counted. That
cost those ranks a round trip for each item. Now the row has a mark, and the front reports a marked item after
reading it. The front does not clear the mark itself: a write to a mapped page can block on the disk, or fault on a full one.

## A spare that a rank is about to read

A node stores an item as a spare if it is one of its keepers, even when it fetched it for its own ranks. Once last
copies had all their room, spares had one segment and went first, so such an item was evicted by the very next write.
One pass over 460 MiB, by the root of three nodes with 32 MiB each, fetched 172 to 184 chunks again. It had been 9 while
keeping was slower, since the root's shield then lasted longer.

Two cures were raced, on that pass and on `import scipy.stats, pandas` with four nodes of 64 MiB, which does not fit them either.
These are counts from a busy machine.

| | chunks fetched again in the pass | items fetched again in the import | imports that met a fourth fetch |
|---|---|---|---|
| neither | 42 to 184 | 9 to 461 | 1 of 8 |
| no spare goes before an older copy in transit (bec840b) | 0 | 9 to 783 | 4 of 7 |
| a root whose cache is full stores large items as transit | 0 to 3 | 4 to 234 | 1 of 8 |

The first lets keepers' chunks flush every node's small items. The second is kept: only at the root does a lost copy cost a fetch.

The same runs showed that a large file's chunks evict its entry, against which the root proves each of them. The
entry's three fetches then ran out in the middle of one pass. It is now published on its second fetch. To publish it on the first would
add a commit to every lookup of a large file.

## A disk that stalls

Reads try `RWF_NOWAIT`, and leave the rest to another goroutine for up to 5 s. The test had four nodes with 1 GiB caches, and
1.5 GiB read three times. One node's loop device stalled for 45 s, with its data pages dropped from memory. These are single runs on Linux 7.3.

| stall | before: longest call there, EIOs on other nodes | after |
|---|---|---|
| the root, after the first pass | 45 s, 5 | 25 s, 0 |
| the root, in the first pass | 25 s, 6 | 25 s, 0 |
| another node, after the first pass | 25 s, 0 | 25 s, 0 |
| either, with the disk's queue filled by 300 direct reads | not run | 45 s, 0 |

The last row remains because `RWF_NOWAIT` starts readahead, and waits for room in the queue. Asking `mincore` first (b681703), with the kernel's
readahead off, brought it to 25 s. It is not used, since it slows a healthy node. These are medians of three on a busy machine, on ext4.
The first two columns are `BenchmarkCachedRead`.

| | 4 KiB in memory | 128 KiB in memory | chunks from disk, out of order |
|---|---|---|---|
| plain `pread` | 1.9 µs | 6.7 µs | 1,370 MB/s |
| `RWF_NOWAIT` | 2.1 µs | 6.3 µs | 1,270 MB/s |
| `mincore` | 3.8 µs | 9.0 µs | 680 MB/s |

An independent check then found that the root kept the lead in 12 runs of 19, once with 9 EIOs on healthy nodes. Each of its links was waiting to
write an item that had arrived, so it could not hear a member pass its checkup. A write that gives up would have had to leave the item's flight waiting, with nobody to
ask again. Instead, a node that has been stalled for 7 s sends no messages of the ledger, which takes it for lost. The lead then moved in six runs of six,
twice by that silence, and no healthy node waited over 5 s.

That first version (4813514) silenced members too. The next check stalled two of three voters, and a healthy root lost the lead, with EIOs on healthy nodes. Now only a root falls silent.
With that, one run of three still lost its root in that way, with 5 EIOs on healthy nodes. And in one of four with the root's own disk stalled, the handover was logged only at the stall's end, though
nobody else waited. I did not trace either. The likely cause of the first is the same as above: a member's links wait to write, and so do not read the ledger's messages. Writes should leave the links' readers.

On overlayfs, which refuses `RWF_NOWAIT`, a stall still hangs reads and goes unnoticed.

## What it costs

- The index takes 4% of the cache, up to 80 MiB. Only the levels in use become resident.
- Eviction is first in, first out within a class. The kernel's page cache above it is what favours hot files.
- There is a row for each KiB of cache, and at most two million. Past that, rows are overwritten before their
  segments are, and those items count as evicted.
- A stretch of the index that is zeroed by damage also hides the items that had spilled past it.
