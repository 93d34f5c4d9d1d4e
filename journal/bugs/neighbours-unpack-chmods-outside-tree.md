# Unpacking a colleague's snapshot changed the mode of the user's own files
Case: `neighbours-unpack-chmods-outside-tree`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** A snapshot held a symlink to the user's private directory, and a file of mode 0777 with the same inode number. After a launch that directory had mode 0777.

**Cause.** The two records were taken for hard links, so the file became a symlink, which `chmod` then followed.

**Fix.** Unpacking is removed: see [operator-unpack-gives-other-files-bytes](operator-unpack-gives-other-files-bytes.md) for the reasons and the cost. A launch no longer writes a snapshot's content anywhere.

**Test.** `TestSavedFilesKeepTheirOwnBytesAndOwnersWhateverUnpackSays`, seen to fail without the fix.
