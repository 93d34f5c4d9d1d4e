# A tree of 400,000 files

## The problem

`tcbench local --nodes 1 --tree wide --files N --storage-ops 100000` took 25 s for 40,000 files, and had not finished
400,000 after 390 s. The suspects were the ledger's log and maps. Every figure here is one run, on a machine with other work.

## What it was

With `--misses 0`, 20,000 files took 5.6 s and 80,000 took 12.4 s, so fetching grows no faster than the work. In the
full run the root had fetched nearly everything after a third of the time, and then idled. The rest was one rank's 4 million misses, a
FUSE request each.

One thing did grow faster. The front keeps 131,072 names decoded, and the misses fall in random directories. Past that size most of
them decoded a listing again, and the collector took 43% of the front's time. A larger limit would move the cliff, at 60 bytes a
name. Each directory now keeps a sorted hash of its names, at 4 bytes each, and that answers its misses.

| | load average | seconds | processor seconds | anonymous MiB | most fetches |
|---|---|---|---|---|---|
| 20,000 files, f9f371c | about 20 | 13.8 | 35 | 109 | 1 |
| 400,000 files, f9f371c | 7 to 38 | 394 | 928 | 277 | 2 |
| the same, with only the hashes added | not noted | 243 | 562 | 272 | 2 |
| later builds | 19 to 212 | 286 | 550 | 258 | 1 |
| | 48 to 105 | 368 | 557 | 259 | 1 |
| | 50 to 144 | 391 | 542 | 261 | 1 |

Processor time for each file is now below the small tree's. Wall time follows the machine's load, since the rank waits for each
request. The second fetch, with no fault, was an overflow of [the cache's index](cache-file.md).
