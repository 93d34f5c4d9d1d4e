# A new root gave zeros for data, from the holes of another tree's file

Case: `hole-of-other-tree-gives-zeros`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of `--readers` and of [sparse files](../whole-disk.md), by reading. It was shown in the storage package on a FUSE mount, and not in a whole job.

**How it showed.** On FUSE storage, a reader opened a sparse file while a directory above it was swapped for a moment. The root refused that read, rightly.
The reader then became the root, read the same chunk, and passed a MiB of zeros where the file has data.

**Cause.** A handle remembered its last hole for longer than the descriptor that had shown it. The check for a swap goes by when that descriptor was opened, and an idle one is closed.

**Fix.** The hole is forgotten with the descriptor.

**Test.** `TestANewRootForgetsTheHolesThatItSawAsAReaderDuringASwap`.
