# A data set that is swapped in and then gains a name gives a mixture, behind an export of mergerfs
Case: `swap-then-marker-mixes-again`. Group: `later`. Status: open.

**Found by** an independent tester (a model).

**Kind.** A silent wrong answer. **Promise.** B1, C2.

**Trigger.** During the job: `mv data data.old; mv data.next data; touch data/READY`.

**How it shows.** Images of version 1, labels of version 2, exit 0. 3 of 3, and at ac8aeee8 and 3cbe8d6 too. The control gives `ESTALE`.

**Cause.** The new name stamps both times, so `wayHolds` takes the move for output. The numbers go by path.

**A fix to try.** When a directory on the way and its parent have both changed, compare the change time of a child that the job has seen with the one that it had.
