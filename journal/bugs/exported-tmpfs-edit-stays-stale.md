# A finished edit through `mmap` on an exported tmpfs is not seen by the launch memory, a save or `diff`
Case: `exported-tmpfs-edit-stays-stale`. Group: `weak-proof`. Status: open.

**Found by** the author of the fix below.

**Cause.** The edit leaves no stamp, and the export hides the type. It is what [that fix](truth-mapped-edit-stays-stale.md) leaves. Only reading every file again would show it.
