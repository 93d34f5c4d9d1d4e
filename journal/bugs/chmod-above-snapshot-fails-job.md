# On FUSE, a `chmod` above a snapshot's file failed the jobs that read it
Case: `chmod-above-snapshot-fails-job`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** A `chmod` that changes nothing has the stamps of [a move](memory-swapped-clone-mixes.md). No release had that check.

**Fix.** A snapshot's chunks are spared it, since they have checksums.

**Test.** `TestAFileWithChecksumsIsReadWhateverHappensAboveIt`, which was not run without the fix. The case was right in 5 of 5 runs.
