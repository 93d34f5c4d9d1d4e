# On busy FUSE storage, a preload of small files takes a third longer than it did
Case: `busy-fuse-storage-slows-preload`. Group: `later`. Status: open.

**Found by** a run of the case `recovery-long-hold`, whose rig allows 172 s. With a longer limit its job was right, after 196 s.

**How it shows.** At 100 operations a second, a small file takes 4.1 of them. At ee62eeb2 it took 3.1.

**Cause.** The stat of the directories above each file, by which [a swap is noticed](memory-swapped-clone-mixes.md). Fetches share it only if they end together, and the root keeps few under way on busy storage. By the code, SMB and 9p pay the same, and NFS and Lustre nothing.

**Not fixed.** The stat must follow the read, and without it a swap gives a silent mixture. To make reads of different files wait for a shared one would change the root's queue.
