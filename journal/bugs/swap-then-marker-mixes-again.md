# A data set that is swapped in and then gains a name gives a mixture, behind an export of mergerfs
Case: `swap-then-marker-mixes-again`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A silent wrong answer. **Promise.** B1, C2.

**Trigger.** During the job: `mv data data.old; mv data.next data; touch data/READY`.

**How it shows.** Images of version 1, labels of version 2, exit 0. 3 of 3, and at ac8aeee8 and 3cbe8d6 too. The control gives `ESTALE`.

**Cause.** The new name stamps both times, so `wayHolds` takes the move for output. The numbers go by path.

**Fix.** Each directory on the way keeps a witness: a subdirectory through which an answer has come, with its change time. Once the directory and its parent have both changed, each fetch below it looks at the witness too. Another change time from before the instant can only be another tree's.

**Test.** `TestASwapThatANewNameHidesShowsInWhatWasReadBefore`, seen to fail without the fix. `TestChangesToWhatWasReadBeforeAreNotTakenForAMove` guards the other side. The case was right in 5 of 5 runs.

**Cost.** On FUSE, SMB and 9p, one more stat a fetch for each changed directory above it whose parent has changed too. Fetches that end together share it. Those fetches wait if the witness alone hangs.

**What is left.** [A swap with no witness](swap-with-marker-before-any-subdirectory.md), and [a clone](swapped-clone-with-new-name-mixes.md).
