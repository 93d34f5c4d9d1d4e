# On NFS, a new root gave `ESTALE` for a file that was replaced before the job
Case: `truth-new-root-refuses-unchanged-files`. Group: `stale-names`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Its walk went by remembered names, and any changed directory on the way was taken to explain the wrong inode.

**Fix.** A walk that goes astray on NFS is made again with a forced stat of each directory, and only that one is judged.

**Test.** `TestANewRootJudgesAWalkOnNFSOnlyOnceItsDirectoriesAreRenewed`, seen to fail without the fix. The case was right in 5 of 5 runs.
