# A large job is not held at all if its input is one file a little larger than the caches keep, and its ranks get EIO

Case: `large-file-over-caches-not-held`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: plain use, at the system's limits (data and load). It begins when one file passes 60% of the caches, and readers want more than 25 s of storage.
- Promise: the preload ends "when it has filled 60% of the caches" (docs/prefetch.md). `--path` prevents overload (docs/promises.md).
- Shows: the file has 640 MiB, and the job keeps 590. Expected a hold until about 590 MiB, after which the rest comes in 4 s. Got a hold that ended with 0 MiB fetched, and EIO on all 8 nodes. 3 of 3 runs. Control, with caches a quarter larger: 2 of 2 pass.
- Cause: `holdForInput` in internal/root/hold.go, and `goesOn` in input.go, stop on `!r.keeps(extent{p.files, p.found})`. `found` is the size of the files seen, not the bytes fetched. One entry passes the limit before any chunk is read. Inferred from the code. A few dozen large files, or a data set's snapshot, should do the same.

**Fix.** The caches count as full by the bytes that have been fetched, and not by the sizes that have been seen. See [one-hold](../one-hold.md).

**Test.** `TestAFileThatOutgrowsTheCachesFillsThemBeforeRanksStart`.
