# Spending few storage operations on proof

At 2,000 operations a second, a live launch takes as long as its operation count. A file needs three
(lookup, read, stat), and the question was what else creeps in.

All figures are from `BenchmarkTree` in `internal/storage`: the stand-in's counts with 32 calls in flight,
one run each. `stack` is the full seeded tree, and `input` is 16 files and 8 GiB. The rivals ran on a very
busy machine (load about 140 on 32 cores), so their times mean nothing and are left out. Load also shifts
how reads overlap, so the winner is given under both conditions.

## Paths or descriptors

The client forgets names after 3 s. A call by path then pays again for its ancestors.

| how a file is reached | `stack` operations | for each file |
|---|---|---|
| from `/` each time | 189,711 | 4.34 |
| from a kept descriptor of its directory | 135,006 | 2.98 |

(Below 3 because large files are not read at this step.) The first row is pessimistic: the run was slow, so
names expired more often. Descriptors also win on correctness, since they follow a renamed ancestor. At load
16 the kept version took 134,344 operations and 68.5 s.

## One stat for many chunks

| who shares a stat | `input`, a chunk | `stack`'s large files, a chunk |
|---|---|---|
| nobody | 2.000 | 2.000 |
| reads that end while the previous stat runs (commit 5001474) | 1.147 | 1.635 |
| the first to end waits for the others under way, up to 16 reads or 20 ms (kept) | 1.078 | 1.387 |
| the same at load 16 | 1.065 | 1.231 |

I expected classic group commit to reach 2 stats for 32 reads, as the stat queues behind them. It did not
get there, and on files of a few chunks the first read always pays alone. Waiting costs a lone read nothing,
because there is no other read to wait for. Commit d5066de removed the rival.

## Direct or buffered reads

Buffered reads cost 1.075 operations a chunk on `input` but 2.147 on `stack`'s large files, against 1.387.
Counts would not have decided it anyway: a buffered read of one chunk makes the kernel fetch more, which the
ledger never granted, and the page cache may hold bytes from before the instant. My first test for readahead
passed with buffered reads too, since it looked at the counts before the readahead had arrived. It now waits.

Local file systems are read buffered. Their cache is never stale, and nobody counts their fetches.

## A directory costs 4, or 3

Lookup and stat for the entry, then a page and a stat for the listing. Two ways to save one were rejected
without being built. Either is worth about 2% of `stack`.

- Trust the lookup's attributes. They may come from the client's cache, and a mode from before a `chmod`
  would then deny access for the whole job.
- List while fetching the entry, and share the stat. That reads names which the ledger has not granted, so
  root changes could take one listing past three fetches.

The first is now done wherever a lookup can be [proved to have reached the server](snapshot-proof.md#a-lookup-as-the-proof).

## Grants

A fetch used to wait for its grant before it touched storage, which on real machines is one more round trip in each step
of a rank's chain. Looking up a name that a listing has is not a fetch, so the grant now runs beside it, and is awaited
before any read. A listed directory's entry takes none: it reads nothing, and is published. A file's entry still takes
one even if nothing is read, since the count is how a root knows to ask the keepers. This gain was not timed by itself.

## Files that nobody reads

`walk` cost 6,491 operations and 4.1 s against direct's 2,251 and 1.1 s, since each small file was read along with its
attributes. The root cannot see whether inline content is read, and all fetches of an entry must agree on whether it is inline.

| option | verdict |
|---|---|
| never inline | the same count on FUSE, but a second trip through the tree for every file that is read; not built |
| leave one file in eight bare, by hash, as a sample | every job pays for it; not built |
| decide for each directory, in its published listing | listings are swept long before the evidence comes; not built |
| leave files bare from a run of 4 names in order until a read, and publish that for each | kept: 2,395 operations, and 1.9 to 2.1 s on a busy machine, of which 0.6 s is the wait for the instant |

The price is a job that stats a tree and then reads it. Its content used to arrive during the scan, and now comes on demand.
