# A large job waits for every hole of a sparse file

Case: `sparse-file-holds-job-for-its-holes`. Status: fixed.

**Found by** an independent tester (a model) of [the hold's rule](../one-hold.md).

**How it showed.** A file of 1 TiB with 2 MiB of data held 400 ranks for over 100 s. Before 641492f0 they started at once.

**Cause.** Holes no longer counted towards filling the caches, and each MiB of them takes a step of the walk.

**Fix.** After 256 MiB of holes, the walk of `--path` leaves sparse files, [up to 16 MiB of data in all](hollow-file-ends-hold.md). Ranks fetch its data themselves. `--preload` still takes all of it.

**Test.** `TestRanksAreNotHeldForEveryHoleOfAHollowFile`.
