# A file of up to 64 KB that was being overwritten was still served as empty

Case: `proof2-small-overwrite-served-empty`. Section: 3. Status: open.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** A slow writer's 40 KB files were read as empty, with no error.

**Cause.** An empty file was allowed 64 KiB of blocks with no further look.

**Fix.** It is allowed 2 KiB, and the root also waits for the inode's lock where storage passes that on. An empty file with more must keep its blocks and its stamp
for 2 s. With a rest of 100 ms, 4 of 1,183 files were served empty, all while they still had their blocks. On storage that gives every empty file blocks, the first ones cost 2 s, and later ones
with the same count 100 ms each.

It stays open: with the longer rest, 7 of 8,227 files were served empty. The two that were looked into had lost their last block and were not yet stamped. Every attribute of such a file is
that of an old empty one, so only a wait at each empty file, such as every `__init__.py`, could tell them apart.

**Test.** `TestSmallFileThatIsBeingTruncatedGetsMoreThanTwoLooks` and `TestFileWhoseWriterStallsInItsTruncationIsNotServedEmpty`, each seen to fail without its fix.

**Tried and wrong.** A modifying call that takes the inode's lock does wait for the writer. But the product must send storage no call that could change it, and on a union it copied empty files up.
