# If a few nodes have most of the cache space, input that fits is fetched three times, and then gives EIO

Case: `unequal-caches-overflow`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: other broken promise
- Needs: plain use, at the system's limits (data and nodes). The job has over 9 nodes, with unequal caches. The default size is half of each node's free disk.
- Promise: 2, "If nothing fails and the data fits in 60% of the nodes' caches together, storage serves it only once" (docs/promises.md).
- Shows: 2 nodes have 1 GiB and 22 have 32 MiB. The input takes 43%. Expected one fetch. Got about 950 repeated fetches, and EIO from the fourth epoch. 3 of 3 runs. Control, with equal caches of the same total: 2 of 2 pass. The launch warns, but goes by the root node's cache. With a large root node it gave no early warning, and about 380 fetches were repeated, with no EIO.
- Cause: `Replicas` in internal/topology/ring.go gives each item 9 nodes, whatever their sizes. `Root.keepable` uses the mean size. Inferred from the code and the control.
- Fix: weight the ring by cache size, or let full replicas pass an item to any node with room.
