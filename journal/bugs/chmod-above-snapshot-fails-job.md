# On FUSE, a `chmod` above a snapshot's file failed the jobs that read it
Case: `chmod-above-snapshot-fails-job`. Group: `later`. Status: open.

**Found by** an independent tester (a model).

**Cause.** The first fix of [the swapped clone](memory-swapped-clone-mixes.md) took any directory with a new mode or time for a moved one, once its parent had changed. No release had it.

**Fix.** A new change time counts only if no new modification time, mode or owner explains it.

**Test.** `TestOutputBesideAndAboveTheInputIsNotTakenForAMove`.
