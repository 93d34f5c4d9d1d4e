# A file of up to 64 KB that was being overwritten was still served as empty

Case: `proof2-small-overwrite-served-empty`. Section: 3. Status: limit.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** A slow writer's 40 KB files were read as empty, with no error.

**Cause.** An empty file was allowed 64 KiB of blocks with no further look.

**Fix.** It is allowed 2 KiB, and the root also waits for the inode's lock where storage passes that on. An empty file with more must keep its blocks and its stamp
for 2 s. With a rest of 100 ms, 4 of 1,183 files were served empty, all while they still had their blocks. On storage that gives every empty file blocks, the first ones cost 2 s, and later ones
with the same count 100 ms each.

That is not enough: with the longer rest, 7 of 8,227 files were served empty. The two that were looked into had lost their last block and were not yet stamped. Every attribute of such a file is
that of an old empty one, so only a wait at each empty file, such as every `__init__.py`, could tell them apart.

So the root now waits for the inode's lock, at every empty file: by `lseek`, which takes it on ext4, and on NFS also by a read, which takes it on XFS. That costs an `open` and those calls for each.
A sparse file, which has no blocks all through its truncation, shows the bug every time. These files were over a minute old:

| storage | served empty before | after |
|---|---|---|
| NFS 4.2 from ext4 | 3 of 3 | 0 of 3 |
| NFS 3 and 4.2 from XFS ("before" had the `lseek` already) | 6 of 6 | 0 of 6 |
| a FUSE mirror of ext4 that passes `lseek` on | 61 of 62 | 0 of 48 |
| NFS 3, which has no `lseek`, from ext4 | 3 of 3 | 3 of 3 |

It remains on the last, and on FUSE servers such as the case's bindfs. Other disks were not tried.

**Test.** `TestSmallFileThatIsBeingTruncatedGetsMoreThanTwoLooks`, `TestFileWhoseWriterStallsInItsTruncationIsNotServedEmpty` and
`TestEmptyFileWithNoBlocksIsServedOnlyOnceItsWriterHasLetGo`, each seen to fail without its fix.

**Tried and wrong.** A modifying call that takes the inode's lock does wait for the writer. But the product must send storage no call that could change it, and on a union it copied empty files up.

An `fsync` of every empty file was built, in the hope that it would wait for the writer's transaction. Through bindfs 62 of 62 sparse files were still served empty, and 37 of 38 where
ext4 had a journal. In a probe with no cache, a direct read and `fdatasync` did not wait either, in 95 truncations. To look again later and fail the job was not built: the root
fetches ahead, so that would fail a job for writing to its own empty log.

**Why it is a limit.** Between the truncation and its stamp, the file has every attribute of an old empty one, for as long as the writer is stalled. Four ways to wait for that writer were tried above, and none works through such a server.

**The script** now has sparse files, and showed the bug in 2 of 2 runs, at each of the 3 files that it read. With full files of 40 KB it showed in none of 3 runs, one of them of 57faf446. With 400 KB, which was its control, 2 of 2,606 files were empty.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
