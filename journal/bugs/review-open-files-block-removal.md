# The root kept storage's files open, so a job could not remove input that it had finished with

Case: `review-open-files-block-removal`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the code, by reading it.

**How it showed.** `rm -r` failed with "Directory not empty" two seconds after the last read.

**Cause.** Up to 1,024 files stayed open until others pushed them out, and NFS and FUSE only hide an open file that is removed.

**Fix.** A file is closed half a second to a second after its last read. A later read opens it again, and on NFS looks it up again. A removal sooner than that can still
fail.

**Test.** `TestFileThatIsNoLongerReadIsClosed`, seen to fail without the fix.
