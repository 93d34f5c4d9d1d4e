# A live data set with a directory for each sample runs the job out of memory
Case: `directories-never-freed`. Status: open, and mended for all processes but the root node's cache.

**How it shows.** A job with 256 MiB opens live samples once, each in a directory of its own, and is killed for memory.

**Cause.** The mount process kept a record of each directory, of over 1 kB, for good. The root node's cache process keeps about 560 bytes for a sample's three items, and as much garbage.
Most of that is the ledger's index, which must count every item's fetches, and the sliding window's stamps. [The journal](../a-directory-for-each-sample.md) has the profiles.

**What was tried.**

| attempt, with 120,000 samples | outcome |
|---|---|
| the plan keeps 32,768 directories of input, and the view as many listings | killed after 72 s |
| the plan keeps one for each 64 KiB of the job's RAM (this is in the product) | the mount process stays at 100 MB. The cache process grows to 166 MB, and the job is killed after 116 s |
| and the cache process collects garbage at 20% | it passes once, with 126 MB, but that still grows |

The last only puts the end off, and its cost to streams was not measured, so it was left out. The script now has 160,000 samples, so that it plainly shows what is left.

**Tests.** `TestAPlanKeepsOnlySoManyDirectoriesOfInput` and `TestShortListingsAreBoundedByTheirNumber`, both seen to fail without the change.

**A second attempt.** At 45 MB of heap, the index had 16 MB and the stamps 14. The stamps are now bounded by number, at one for each 512 bytes of the arena (`TestTinyItemsTakeOnlySoManyStamps`). In a job of under 5 GiB, the cache process collects garbage at 20 to 80%.
The index and the ledger still grow, by an estimated 250 bytes a sample. They count every item's fetches, which the promise needs. To put the index in a mapped file would leave the ledger, which is in RAM, so it was not built.
The script passed in its one full run, with a cache process of 42 MB after 69 s and 86 MB after 487 s. So the end is put off, and not removed.
