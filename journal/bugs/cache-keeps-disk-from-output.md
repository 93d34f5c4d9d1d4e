# The cache kept input that was read once, and the job's output found no room

Case: `cache-keeps-disk-from-output`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** On a disk with 1,929 MiB free, a rank read 800 MiB and then wrote 1,300. It got `ENOSPC` after 1,133 MiB, while the cache held 796.

**Cause.** `Replica.Shed` never gave up an item's first copy, even one with two fetches left. On one node every copy is a first one.

**Fix.** The cache sheds down to [one budget](../disk-budget.md), and spares only copies with no fetch left.

**Test.** `TestCachesGiveWayToTheJobsOwnFiles/1`, `TestSheddingSparesOnlyWhatHasNoFetchLeftOrIsNotInTheWay` and `TestTheCacheShedsDownToItsBudgetAndGrowsAgain`.
