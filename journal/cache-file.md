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

## What it costs

- The index takes 2% of the cache, up to 40 MiB, and shows as file-backed memory in both processes.
- Eviction is first in, first out within a class. The kernel's page cache above it is what favours hot files.
- A bucket has 16 rows. With more than about one item for each 4 KiB of cache, rows are overwritten
  before their segments are, and those items count as evicted.
