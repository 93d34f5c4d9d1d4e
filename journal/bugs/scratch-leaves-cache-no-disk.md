# A job that had filled most of its disk lost its cache there, though gigabytes were free

Case: `scratch-leaves-cache-no-disk`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of [the rule by which a cache gives way](../whole-disk.md), which had caused it.

**How it showed.** A job wrote 4.6 GB to each node's disk of 6 GB, and then read 200 MB of input five times. The fourth pass gave `EIO`, with 1.3 GB free. Before that rule, the input was fetched once.

**Cause.** With under a quarter of the disk left, even an empty cache took no more. On a disk of 2 TB that would leave 500 GB unused.

**Fix.** A cache gives way only if, besides, less is left than three times what it takes, plus 1 GiB for a second's growth. So it may have about a quarter of what the job leaves.

**Test.** `TestACacheStillGrowsOnADiskThatTheJobHasMostlyFilled`.
