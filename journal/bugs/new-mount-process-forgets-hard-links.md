# After the mount process was replaced, an open file gave `ESTALE` for another hard link's directory

Case: `new-mount-process-forgets-hard-links`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A rank looked at one name and opened another. The first directory was renamed, and the mount process killed. The next read gave `ESTALE`.

**Cause.** Only the first name of an inode was saved for the next mount process. The kernel keeps the other names, and so never asked for them again.

**Fix.** Each further name has a cell in the connection's state, of 128 bytes for most names, and keeps its directories saved.

**Test.** `TestAFileIsFoundAgainByAnyOfItsHardLinks`. `TestEveryMountProcessKnowsAllThatTheKernelHoldsAndNoMore` shows that the cells are freed.
