# After a rack is lost, input that fits the remaining caches uses up its fetches, and healthy nodes get EIO

Case: `lost-rack-overfills-far-replicas`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: needless error (the chunks stay unreadable)
- Needs: an ordinary fault, at the system's limits (data and nodes). Shown with 16 neighbours lost of 80, and input at 47% of all caches. With 12 of 48 and 41%, fetches repeated but no read failed. With a large rack it should begin at 38% (inferred).
- Promise: input that fits is read "for any number of epochs" (docs/large-jobs.md). When nodes fail, the others "just wait" (docs/promises.md).
- Shows: the input takes 59% of the caches that are left. Expected no error. Got about 850 repeated fetches, and EIO on most healthy nodes. 3 of 3 runs. Control, with 16 scattered nodes lost: 2 of 2 pass.
- Cause: `Replicas` in internal/topology/ring.go gives 6 neighbours and 3 nodes exactly opposite. So the rack's whole share lands on as many nodes opposite, whose load doubles. They evict sole copies while other nodes have room. Inferred from the code and the control.
- Fix: choose the far replicas by the item's hash, anywhere on the ring.
