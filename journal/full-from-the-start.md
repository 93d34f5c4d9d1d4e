# Should a job whose input cannot fit count as full from its start?

## The problem

A third shuffled pass over input of twice the caches can fail. [A log of every fetch](unread-bytes.md#what-is-still-missed) had blamed the first second, when chunks come whole and are evicted unread.
The launch already knows when named input is too large, so nodes could count their debts from the first read.

## The trial (7a231190)

The root put a flag in the job's opening if its sample of the input was more than all the caches hold. **It was removed** in 2e667f16.

In the simulation, and in six of the real runs, the flag was simply set on every node. The machine had a load of 300 to 600.

| | without | with |
|---|---|---|
| real processes, three passes over records of 1.5 MB: runs with no error | 4 of 6 | 10 of 11 |
| simulated, caches of 32 MiB, with and without a lost node: cells with no error | 7 of 9 | 7 of 9 |
| simulated operations in a first pass: shards; 1.5 MB; 5 MB | 491; 1,203; 420 | 449; 1,562; 591 |
| real operations for [scattered reads](bugs/reports-scattered-reads-multiply.md), where no cache takes 4,350 | 11,100 | 13,100 |

It may make a third pass likelier, but it does not make it sure. It costs a first pass that seeks up to 40% more, and would also do so in a job that names a large data set and reads only a part.

## What the logs showed instead

- [A read failed for its neighbour's bytes](bugs/read-fails-for-neighbours-bytes.md). With that mended, three simulated cells passed with the flag that had failed, and one without it. The table has that fix on both sides.
- Bytes are still fetched twice in one pass, whenever the debts begin. A shard's first reads took pieces, which were evicted before its neighbour took the chunk. Records that do not begin at pages share one.
  Such bytes take their last fetch in the second pass. A lost node may then have the only copy.

So three passes with three fetches have no slack. The launch advises one fetch more than there are passes.

## Not tried

Refusing such a launch, since it can make one pass. Having the root wait while a survey is late. A census that passes over a slow node.
Checking a live chunk's address [once for the job](bugs/snapshot-fallback-by-content-fails-records.md), which needs a new kind of item.
