# Inode numbers were too large for JavaScript

Case: `node-takes-files-for-one`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** npm's `tar` packed 20 files that had hard links elsewhere, and gave them all one content.

**Cause.** Each volume's mark took bits 32 to 62. A double keeps 53 bits, so neighbouring numbers became equal.

**Fix.** The mark takes bits 32 to 52, and the job's main volume has none (`view.Numbering`). That is the volume of its first input, or else of its software or working directory. Each mount process finds it from the plan alone, so all agree.

**Cost.** Two volumes now share a mark once in 2 million, where it was once in 2 billion. Only then, and only for equal numbers on storage, could a program take two files for one. The kernel never does, since the mount tells files apart by all their attributes.

**Considered.** Numbering the job's volumes from 0 would rule that out, but automounts and NFS's submounts appear during the job, and nodes would have to agree on their order.

**Test.** `TestInodeNumbersAreAsSmallAsStorageAllows` failed without the fix.
