# A shared save of a directory in place published files that an ACL kept private
Case: `tools-save-in-site-job-ignores-acl`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A colleague whom storage denied read a file from the snapshot.

**Cause.** Content was read beneath the cover, but ACLs by path, which led to the cache.

**Fix.** Rights are read through the reader's own descriptor (`storage.Reader.Inspect`), also for the directories above.

**Cost.** Not measured. It asks for an ACL and a `stat` for each file, as before.

**Test.** `TestASharedSaveSeesACLsBeneathACover`. Each failed without the fix.

**Runs.** The case is right 5 of 5.
