# A file of up to 64 KB that was being overwritten was still served as empty

Case: `proof2-small-overwrite-served-empty`. Section: 3. Status: open.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** A slow writer's 40 KB files were read as empty, with no error.

**Cause.** An empty file was allowed 64 KiB of blocks with no further look.

**Fix.** It is allowed 2 KiB, and the root also waits for the inode's lock where storage passes that on. On storage that gives every empty file blocks, each costs 100 ms
once. A writer that stalls for longer in the midst of its truncation is not noticed. On a crowded machine the case still read 3 of 1,209 files as empty, so it stays open.

**Test.** `TestSmallFileThatIsBeingTruncatedGetsMoreThanTwoLooks`, seen to fail without the fix.
