# On busy FUSE storage, a preload of small files took a third longer than it had
Case: `busy-fuse-storage-slows-preload`. Group: `later`. Status: fixed.

**Found by** a run of the case `recovery-long-hold`, whose rig allows 172 s. With a longer limit its job was right, after 196 s.

**How it shows.** At 100 operations a second, a small file takes 4.1 of them. At ee62eeb2 it took 3.1.

**Cause.** The stat of the directories above each file, by which [a swap is noticed](memory-swapped-clone-mixes.md). Fetches share it only if they end together, and the root keeps few under way on busy storage. By the code, SMB and 9p pay the same, and NFS and Lustre nothing.

**Fix.** Answers leave the queue and [wait for a common round](../shared-looks.md) of those stats. The case then took 3.1 operations a file, in one run.

**Test.** `TestAnswersThatNobodyWaitsForShareFewRoundsAndKeepStorageBusy` and `TestWhatADeepStackCostsStorage`, both seen to fail without the fix.
