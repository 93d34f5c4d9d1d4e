# Announced records of input that is all cached on a healthy disk are fetched from storage again, and then give `EIO`

Case: `announced-records-on-disk-give-eio`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: the system's limits (load: thousands of announced records, a disk of 100 to 150 MB/s, input larger than RAM)
- Promise: promise 2, "If nothing fails and the data fits in 60% ... only once". No event under "What stops a job" has happened.
- Shows: 2.0 GiB of input, in a cache of 3.9 GiB, has been read once. Batches of 4,000 records of 8 KiB (32 MB) are announced and read. Got: storage served 3.9 GiB, then `EIO`, blaming storage. 2 of 2 runs, and 2 earlier ones with small changes. The control passed 2 of 2.
- Cause: `Store.load` (cache/store/disk.go) reads 1 MiB for each record, into an arena of 32 frames. Frames are evicted before their readers run. A load that queues for `Patience` counts as stalled, so the root fetches the chunk again, until no fetch is left. Inferred.

**Fix.** A load waits while the disk moves 16 MiB a second, for up to 10 s. [The design](../age-spends-no-fetch.md) has the costs.
Each record still costs a read of 1 MiB from the disk, so such batches are no faster than before.

**Test.** `TestLoadsThatQueueForAWorkingDiskAreNotTakenForAStall`.
