# Shards of small records are fetched one by one if the input outgrows the caches

Case: `shards-slow-to-pacing-floor`. Group: `input`. Status: open.

**Found by** [the eleventh check](../eleventh-independent-check.md#findings). Two passes over 360 MiB on five nodes with 48 MiB each took 85 to 120 s, where 25 were due, and about 21,000 operations.

**The case's name is a wrong guess.** That check's program was not kept, so shards of several shapes were tried at its sizes, once each, at a load of 90 to 200. The last column is a build whose root holds no reader back.

| each node reads | operations | seconds in reads | with no pacing |
|---|---|---|---|
| its own fifth, or every fifth MiB | 2,000 to 2,400 | 0 to 1 | |
| shuffled shards of 1 to 72 MiB, with one rank or four | 1,600 to 2,100 | 0 to 4 | |
| shuffled records of 256 KiB | 6,200 | 10 to 12 | 10 to 12 |
| every fifth record of 64 KiB, in order | 17,500 | 41 to 48 | 44 to 51 |
| shuffled records of 64 KiB | | no end in 120 s | the same |

**Cause.** Only small records cost as many operations as the check saw, and pacing makes no difference to them. Once the caches are full, a node whose ranks seek [fetches only the pages that they ask for](../unread-bytes.md), each time by a round trip to storage.
A node cannot see that other nodes read the rest of the chunk at the same time. That the check met this is inferred from its count.

**The script** has half those sizes, and goes by the count. Records of 64 KiB took about 3,500 reads of storage, and records of 1 MiB took 360. At a load of 50 they took 2,100, and no extra time.

**Fix.** None was tried.
