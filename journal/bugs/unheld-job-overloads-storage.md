# A job of under 375 ranks is not held for its input if storage answers stats quickly but reads slowly, and its ranks get EIO
Case: `unheld-job-overloads-storage`. Section: 9. Status: fixed.

**Found by** an independent tester (a model), who followed up a note in [the pool of cores](../pool-of-cores.md).

**How it showed.** Storage serves 300 operations a second, of 16 KiB each. 64 ranks each read 4 MiB of input that `--path` names, at the default deadline.
They started at once, and got "did not arrive in time". With `--preload` the job passed in 58 s. Each ran once. 57faf446 fails too.

**Cause.** `holdForInput` lets a job go on the time of its first stats alone, and takes a read to cost two of those. It has measured no read by then.

**Fix.** Before a job of over 32 ranks is let start with no hold, the root node times reads of its input (`root/slowreads.go`): chunks of the files that its sample has met, or else small files.
It reads 2 at once, then 4, and so on, and lets the job start as soon as a round is quick enough to serve 8 reads for each rank in 25 s. Two rounds that are too slow, and last over 1.5 s each, make the job large.

| option | verdict |
|---|---|
| take reads to be 32 times slower than stats | It passed the script. But with no forecast left to release them, all jobs of over 11 ranks would wait for their whole input. |
| time one read | Not built. It cannot tell distant storage from slow storage. |
| **rounds that double** | Quick storage costs two chunks. At 200 ms a read, the start came 1.2 s later. A pause of 3 s caused no hold, and a hung file cost 12.5 s. |

Small files were left out at first. The script of `new-root-ends-hold-early` then found its 240 ranks not held in one run of two, on storage of 100 operations a second.

**Not covered.** Jobs whose number of ranks is not known, input that outgrows the caches (a chunk would lose a pass), and input whose three sampled files have too few chunks to fill two such rounds.

**Test.** `TestAJobOfMiddleSizeIsHeldIfStorageIsSeenToReadSlowly` and `TestSmallFilesAreTimedToo`.
