# If the input's first files are small, a large job is not held for its large ones, and ranks get EIO

Case: `hold-fooled-by-small-files`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: plain use, in a job large enough to be held
- Promise: docs/promises.md: naming the input with `--path` prevents overload. docs/prefetch.md, "Named input": the preload ends when the rest can arrive in time.
- Shows: One directory has 2,000 tiny `label-*.json` and 64 `shard-*.tar` of 4 MiB. The job has 400 ranks on 8 nodes, with links of 40 Mbit/s. 256 ranks each read 1 MiB. No fault. Expected: a hold, then data. Got: a hold of 1 s with no shard fetched, then `EIO` for about 140 reads. 5 of 5 runs. The control renames the labels to `tag-*`, so that they sort last: held for about 55 s, no error, 3 of 3.
- Cause: `readers.judge` in internal/root/hold.go takes the mean size of the files visited so far for all the rest. `progress.sampled` is content with 32, and `walk.next` takes them in order of name. Inferred from the control.

**Fix.** No file stands for another: ranks wait until all of the input has come. See [one-hold](../one-hold.md).

**Test.** `TestSmallFilesDoNotStandForTheLargeOnesAfterThem`.
