# A busy job is not a broken one

800 readers each wanted 64 KiB of their own part of a file, at 40 operations a second. Direct reads all ended in 20 s, and 288 of ours got EIO.
Shuffled records and a sparsely touched library failed too, once they outgrew the caches, though no byte was asked for twice.

## One operation a chunk

A read shares the stat that proves it with other reads of its file. But it waited only 20 ms for them, which is less than one read takes on such storage, and the queue mixed
the files. So each chunk cost two operations.

The queue now admits 16 reads of one file in a row, and a read waits for company in proportion to its own time. The 800 readers' slowest call takes 21.5 s, with no error.
A stream at 300 operations a second costs 1.10 a chunk, and keeps storage at its limit.

At 2,000 a second I saw only 300 to 600 MB/s, on a machine with a load of 150. Three quarters of the root's fetches were then waiting for keepers, and not for storage.
Letting a fetch leave the queue before it is cached gave about 5% (19.7 and 19.0 s for 8 GB, against 20.8 and 20.2). The whole 200 GB was not run.

## Holding ranks

No order of service helps once readers outnumber what storage gives in a deadline. Either the data is there first, or somebody fails.

| option | why not, or why |
|---|---|
| always fetch what `--path` names | a small job that reads a corner of a large tree would pay for all of it |
| start to fetch when the queue grows | by then the readers are waiting, and their deadlines run |
| **decide at the start, from the count of ranks and storage's rate** | it must assume the worst of the ranks: 8 readers each |

Ranks are released when the rest of the input can come in half a deadline. The walk lists all directories first, so that it soon knows how much is left.
A job is small if it is so by the stats that its start has timed anyway. That says nothing of bandwidth, so from 375 ranks the root measures for a quarter of a second.

A test that killed the root during the hold found the next one releasing ranks at once. It had timed no stat, and took the job for small. The first root's doubt is now in the ledger.

## Pieces

Each chunk of a shuffled file is wanted eight times, far apart. With caches that hold a third of the file, no rule for eviction gets by with three fetches. So the unit has to be smaller.

| option | why not, or why |
|---|---|
| small items for all scattered reads | a library's page faults would take several times the round trips |
| the root answers "ask for pieces" | answers must not differ between fetches, and a new kind of failure would cross every layer |
| **the node asks for pieces once its scattered files outgrow the job's caches; the root serves them from whole chunks while there is room** | a byte's count is the sum of two in the ledger |

Three things failed on the way.

- Counting seeks, and not distinct chunks, sent `import` to pieces, and some bytes were fetched twice with no fault.
- In a file of 96 MiB every shuffled read lies near the end of one of 256 remembered streams, so all passed for streams. A young stream may now skip only 512 KiB in all.
- The kernel reads around a page fault, so it can ask for one piece three times. A piece with no fetch left is now kept for good, counting its chunk's fetches.

## A preload that was not there

A new root took a chunk's grant as proof that it was cached. It now asks the keepers, and goes through everything again before it releases ranks, until a pass finds nothing missing.
The fault harness then still lost 5 of 256 chunks: any copy passed for kept, and ranks' own reads evicted those in transit. Only kept copies count now.

A preload that cannot fit used to warn and start ranks. That is the same false success, so it now fails.
