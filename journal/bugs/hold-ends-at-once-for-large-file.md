# If the input is a few large files that just outgrow the caches, nothing is preloaded, and a large job's ranks get EIO

Case: `hold-ends-at-once-for-large-file`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: plain use, in a job large enough to be held
- Promise: docs/prefetch.md, "Named input": "The preload ends when the rest of the input can arrive in time, or when it has filled 60% of the caches." docs/promises.md: `--path` prevents this overload.
- Shows: The input is one file of 256 MiB, and the caches keep 237 MiB. The job has 400 ranks on 8 nodes, with links of 40 Mbit/s. 256 ranks each read 1 MiB. No fault. Expected: about 230 MiB are preloaded, and all reads succeed. Got: no hold, 0 MiB, and `EIO` for about 150 reads. 3 of 3 runs. The control has the same bytes in 256 files: over 230 MiB are preloaded, and no read fails, 2 of 2.
- Cause: `holdForInput` in internal/root/hold.go, and `goesOn` in input.go, test `keeps` on `p.found`. That counts a file's whole size once its entry is known, before any chunk has come. Inferred; the control changes only the files' size.

**Fix.** The caches count as full by the bytes that have been fetched, and not by the sizes that have been seen. See [one-hold](../one-hold.md).

**Test.** `TestAFileThatOutgrowsTheCachesFillsThemBeforeRanksStart`.
