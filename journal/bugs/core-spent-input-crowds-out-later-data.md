# After the three allowed passes over large input, a small test set that each node reads once gives EIO
Case: `core-spent-input-crowds-out-later-data`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: C10 (input can be read once; it is the fourth pass that fails), B2 and B8 in spirit: the nodes no longer share anything.
- Trigger: No fault. Five nodes of 64 MiB. One reads 384 MiB three times, and that is never read again. Then each node in turn reads another file of 64 MiB, once and in order.
- Shows: Storage serves that file three times, and the fourth and fifth nodes get EIO. In the control (two passes first) it is served once, with no error. 3 of 3 runs; the control passed each time.
- Cause: Inferred. keep/room.go never gives up a `soleVital` copy, so the third pass fills every keeper for the rest of the job, and no later item gets a replica. `input-third-pass-leaves-slow-node-behind` has the same root, but a smaller window would not mend this.
- A fix to try: Let a last copy that nobody has come for give way to new items, or cap their share.
