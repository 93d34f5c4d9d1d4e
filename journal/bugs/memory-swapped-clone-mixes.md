# An environment that was replaced during the job by a Btrfs snapshot of itself gave a mixture of both
Case: `memory-swapped-clone-mixes`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Behind bindfs, a job imported one old module and one new one, and exited 0.

**Cause.** An equal inode number was taken for proof of a name. A server that goes by paths had led the descriptor into the clone, where only the top directory was stamped.

**Fix.** On FUSE, SMB and 9p, each entry, chunk, listing and miss is followed by a stat of every directory above it (`storage/above.go`). One that has changed in more than its names, in a parent that has changed too, counts as moved. Output beside or above the input changes only names.

**Test.** `TestNothingIsTakenFromBelowADirectoryThatWasMovedAndPutBack`, seen to fail without the fix. `TestOutputBesideAndAboveTheInputIsNotTakenForAMove` guards the other side. The case was right in 5 of 5 runs.

**Cost.** A lone fetch takes one more stat for each directory above it; fetches that end together share them. No launch was timed. A `chmod` of a directory whose parent gains a name is taken for a move.
FUSE servers that name files by handles are exempt by their type: Ceph, Gluster and JuiceFS, which were not run, and the benchmark's stand-in, as `TestFilesStayReadableAfterAnAncestorIsRenamed` shows. **So the benchmark does not show this cost.**

**What is left.** [A clone that gains a name after the swap](swapped-clone-with-new-name-mixes.md).
