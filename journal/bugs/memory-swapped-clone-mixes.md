# An environment that was replaced during the job by a Btrfs snapshot of itself gave a mixture of both
Case: `memory-swapped-clone-mixes`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Behind bindfs, a job imported one old module and one new one, and exited 0.

**Cause.** An equal inode number was taken for proof of a name. A server that goes by paths had led the descriptor into the clone, where only the top directory was stamped.

**Fix.** On FUSE, SMB and 9p, each entry, chunk, listing and miss is followed by a stat of every other directory above it (`storage/above.go`). One counts as moved if its parent has changed, and it has a new change time that no new modification time, mode or owner explains.

**Test.** `TestNothingIsTakenFromBelowADirectoryThatWasMovedAndPutBack`, seen to fail without the fix. `TestOutputBesideAndAboveTheInputIsNotTakenForAMove` guards the other side. The case was right in 5 of 5 runs.

**Cost.** On FUSE, SMB and 9p, a lone fetch takes one more stat for every two directories above it; fetches that end together share them. NFS and Lustre pay nothing, but the benchmark's stand-in is FUSE and does.
In `TestWhatAFileCostsByThePrefix` a second launch now takes 1.9 operations a file, and a first 3.6. A second launch that asks for one name at a time takes 115 where under 73 did. The budgets of those tests were raised by these stats. No launch was timed.
A `chmod` that changes nothing, or an old time that is given to a directory, is taken for a move if the parent has changed too. Files below a renamed directory now give `ESTALE` on all FUSE storage.

**Tried and wrong.** At first any new mode or time counted as a move, which failed [right](copied-results-look-like-a-move.md) [jobs](chmod-above-snapshot-fails-job.md). FUSE types that go by handles were exempt, the stand-in among them; but the product must not know its test rig, and the others were never run.

**What is left.** [A clone that gains a name after the swap](swapped-clone-with-new-name-mixes.md).
