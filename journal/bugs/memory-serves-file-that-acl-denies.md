# After a user left a group, a launch still read a file from the memory that its ACL denied them
Case: `memory-serves-file-that-acl-denies`. Group: `denials`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** An unchanged file is not opened, and the user's groups are in no stamp.

**Fix.** A memory's name includes the user's groups.

**Test.** `TestAUserWithOtherGroupsHasAnotherMemory`, which was not run without the fix. The case was right in 5 of 5 runs.

**Cost.** A change of groups costs one first launch. Where each job gets a group of its own, as under Grid Engine, memories are seldom used again.
