# On slow storage, healthy readers are taken for failed, and their chunks are fetched twice

Case: `slow-storage-makes-readers-fetch-twice`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: other broken promise
- Needs: the system's limits (load: storage that takes about half a second for each operation)
- Promise: docs/promises.md, 2: if nothing fails and the data fits, storage serves it only once.
- Shows: Three nodes preload 32 MiB from eight directories down, with `--readers 3`. Each operation takes 600 ms on all nodes. Expected: 32 MiB from storage. Got: 36 or 37 MiB, and readers are benched for a minute with "context deadline exceeded". 3 of 3 runs. The control has one reader: 1 of 1 passes. At 400 ms it passes too. With no fault and quick storage, the same warning came in 4 of 4 held jobs on slow links, with up to 18 chunks fetched twice.
- Cause: `readElsewhere` in internal/root/delegate.go gives a reader 3 s, one `stat` and 1.5 s. A reader's first read needs a lookup for each directory, and two calls of `stat`. Inferred.

**Fix.** The root gives up on a reader only if that has answered none of its older reads for twice as long as a first read would take at the pace of the root's own `stat`, or if a rank has waited 9 s. [The design](../age-spends-no-fetch.md) has the costs.

**Test.** `TestSlownessThatAllReadersShareCostsNoFetch`. Without the fix it has 62, 69 and 4 second fetches, on slow storage, mounts and links.
