# Once the kernel had dropped a file's inode, random reads of input that fits spent its fetches
Case: `history-forgotten-inodes-refetch`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the project's history.

**How it showed.** Random reads of 144 MiB in caches of 256 MiB fetched bytes 3 times and gave `EIO`, after one drop of unused inodes.

**Cause.** Seeks were counted on a file's node, which is made anew once the kernel forgets it. The file's size then counted again, the input seemed not to fit, and pieces were cached beside their chunks.

**Fix.** Seeks are counted by a hash of the path. That costs a map entry for each large file that is read out of order. The case now has no error, and [nearly always](piece-fetched-before-its-chunk.md) one fetch of each byte.

**Test.** `TestAFileThatTheKernelHasForgottenDoesNotCountTwice`, seen to fail without the fix. The older tests of seeks now give their files names.
