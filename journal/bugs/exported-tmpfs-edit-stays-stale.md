# A finished edit through `mmap` on an exported tmpfs is not seen by the launch memory, a save or `diff`
Case: `exported-tmpfs-edit-stays-stale`. Group: `weak-proof`. Status: limit.

**Found by** the author of the fix below.

**Cause.** The edit leaves no stamp, and the export hides the type. It is what [that fix](truth-mapped-edit-stays-stale.md) leaves.

**Why no fix is possible.** The client sees a file's attributes and its bytes. An edited file on such an export, and an untouched one on any other, have the same attributes. So only reading every file again tells them apart, and to spare that read is all that a launch memory or a repeated save does.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
