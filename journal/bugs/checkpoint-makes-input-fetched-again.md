# One checkpoint that the job writes to the local disk makes storage serve half of the input again

Case: `checkpoint-makes-input-fetched-again`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: other broken promise
- Needs: plain use, on a disk of 100 MB/s
- Promise: promise 2, "If nothing fails and the data fits in 60% of the nodes' caches together, storage serves it only once".
- Shows: 500 MiB of input, in a cache of 1.2 GiB. During the first pass the rank writes and syncs 600 MiB on that disk. Expected: storage serves 500 MiB for two passes. Got: 748 to 763 MiB. The log says that the input "does not fit its caches", and advises a larger `--cache-size`. 3 of 3 runs; the control, on the same disk, served 500 MiB in 3 of 3.
- Cause: a write of the cache's queues behind the job's for over `Patience` (2 s). `Store.Behind` (cache/store/disk.go) is then false, so `Settle` stops holding the stream back. `Keep` fails, and the chunks are dropped. Inferred.

**Fix.** A write is not late while the device's own counters in `/sys/dev/block` show 16 MiB a second, for up to 10 s, and the stream is held back as long. [The design](../age-spends-no-fetch.md) has the costs.

**What remains.** Copies are still dropped if one write of the cache's waits over 10 s, or over 2 s on a file system that has no single device, such as ZFS.

**Tests.** `TestCopiesWaitForADiskThatWritesTheJobsFilesButNotForEver` and `TestADevicesSectorsAreCounted`.
