# On slow storage, healthy readers are taken for failed, and their chunks are fetched twice

Case: `slow-storage-makes-readers-fetch-twice`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: other broken promise
- Needs: the system's limits (load: storage that takes about half a second for each operation)
- Promise: docs/promises.md, 2: if nothing fails and the data fits, storage serves it only once.
- Shows: Three nodes preload 32 MiB from eight directories down, with `--readers 3`. Each operation takes 600 ms on all nodes. Expected: 32 MiB from storage. Got: 36 or 37 MiB, and readers are benched for a minute with "context deadline exceeded". 3 of 3 runs. The control has one reader: 1 of 1 passes. At 400 ms it passes too. With no fault and quick storage, the same warning came in 4 of 4 held jobs on slow links, with up to 18 chunks fetched twice.
- Cause: `readElsewhere` in internal/root/delegate.go gives a reader 3 s, one `stat` and 1.5 s. A reader's first read needs a lookup for each directory, and two calls of `stat`. Inferred.
- Fix: Have the reader report each step, and give up only on one that makes none. Or let a late reply finish the fetch.
