# On ramfs the cache took its disk for full

Case: `sizeless-ram-disk-loses-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With its directory on ramfs, or on a tmpfs with no limit, a cache of 1 GiB failed five passes over 200 MiB.

**Cause.** `statfs` gives 0 blocks in all there, and 0 free. [The budget](../disk-budget.md), which had caused this, read only the second.

**Fix.** A file system with no blocks has no limit.

**Test.** `TestAFileSystemWithNoSizeIsNotFull`.
