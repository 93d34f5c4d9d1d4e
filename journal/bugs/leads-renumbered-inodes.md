# On FUSE storage that renumbers forgotten inodes, unchanged files gave `EIO`

Case: `leads-renumbered-inodes`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** On squashfuse a file that had been statted could not be read once the kernel had dropped its inode.

**Cause.** The root knew a file only by its inode number.

**Fix.** On squashfuse, whose image never changes, the same type, size and time under the same path are enough. Storage that can change and also renumbers still gives the
error: there equal attributes prove nothing.

**Test.** `TestFileOfAnImageIsKnownUnderANewNumber`, seen to fail without the fix.
