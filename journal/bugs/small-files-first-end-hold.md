# If named input has a few hundred small files above its large ones, the hold ends at once, and ranks get EIO

Case: `small-files-first-end-hold`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: plain use, at the system's limits (load). With 200 files of 1 GB, 38,400 ranks and 2,000 operations a second, 300 labels ended the hold in 0.7 s, with 0.5 MB fetched.
- Promise: the preload ends "when the rest of the input can arrive in time" (docs/prefetch.md). `--path` prevents overload (docs/promises.md).
- Shows: the input is `labels/`, with 150 small files, and `data/train/`, with 1,280 MiB. Expected a hold, and no error. Got a hold that ended with 0 MiB fetched, and EIO on most nodes. Nothing fails. 3 of 3 runs. Control, with no labels: 2 of 2 pass.
- Cause: `progress.sampled` and `unsized` in internal/root/walk.go take the mean size of the first 32 or more files for all that are left. Those come from the directory that was listed first. `readers.judge` in hold.go then releases ranks. Inferred from the code.

**Fix.** No file stands for another: ranks wait until all of the input has come. See [one-hold](../one-hold.md).

**Test.** `TestSmallFilesDoNotStandForTheLargeOnesAfterThem`.
