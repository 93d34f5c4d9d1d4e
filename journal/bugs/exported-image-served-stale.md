# A launch memory served old bytes from an exported EROFS image that was rebuilt
Case: `exported-image-served-stale`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** A change time with a fraction was trusted.

**Fix.** It is not, if it equals the modification time, and `statfs` shows free inodes but no free block, as that of EROFS does.

**Test.** `TestNoStampVouchesForAFileOnTmpfsOrInAnExportedImage`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Limits.** That sign was seen on one kernel, behind bindfs. No free block alone would not do, since read-only FUSE storage that keeps true stamps may say that too.
