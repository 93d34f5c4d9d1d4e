# A directory that has gained a name, and is later swapped and put back during a read, gives the other version's bytes
Case: `output-then-rollback-mixes`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model), in [the tenth check](../tenth-independent-check.md).

**Kind.** A silent wrong answer, against promise 1. It shows at 57faf446 too, so the rounds of looks did not bring it.

**Trigger.** Storage is FUSE with a server that goes by paths: plain bindfs will do, with no clone and no mergerfs. A directory gains or loses any name during the job, such as its log.
At any later time the directory is swapped for another, and put back, while the root reads a file below it.

**How it shows.** The rank reads the other tree's bytes, and the job exits 0. The script showed it in 3 of 3 runs at 1c063003, and in 3 of 3 at 57faf446. With no log the job fails, as it should.
Swaps that were aimed at the reads of small files gave wrong bytes in 6 of 21 launches at 8eb36bc3, and 11 of 23 at 57faf446. The stand-in gave none in 22.
**The launch memory keeps the wrong bytes**: with `--software`, a later launch read them from storage at rest, in one run at each of those two commits.

**Cause.** This is [the fixed rollback](memory-rollback-poisons-memory.md) with one more step. `stayed` in `storage/above.go` found that the directory and its parent had both changed, and asked `looksMoved`.
That took any modification time after the instant as explaining the change time, however long before the swap the name was made. The witness is back in place by then, and shows nothing.
[The limit for clones](swapped-clone-with-new-name-mixes.md) mentions a swap that is put back and given a name within one fetch. Here the name may be hours old.

**Fix** (`storage/doubt.go`). To take a change time that is later than the modification time for a move [was rejected before](marker-then-swap-mixes.md), since it fails jobs that copy their results.
So such a stamp now refuses nothing, and only leaves a *doubt*: the latest time at which the directory can have been out of its place. An answer whose read began before then is a passing failure, and the root fetches it again.

- A move stamps the directory and its parent, so that time is the earlier of their change times, with the clocks' skew and the stamps' coarseness added. It is also no later than just after the look that first saw the stamp. So the second fetch need not wait, and one change costs an item at most one fetch.
- The parent gets a look of its own after the directory's, since the shared one may have come before the rollback. That is the only new operation, once for each such change time. A directory whose last change was to its names has no doubt.
- A round's verdict stays shared. Each answer compares its own beginning with the doubts, so a round voids only what was read before the change.
- A chunk's read begins when its file was opened, since the server keeps the other tree's file open. That descriptor is dropped.
- A save has used its answers by the time of its round, so it fails, and says to try again.

**What failed.** Comparing a look only with the last look, which was the first idea, was dropped on paper. A `cp -a` hours ago would cost a fetch, and a name and a swap may both fall between two looks.
The first version dropped a descriptor only after a chunk. But an entry opens a recent file too, and the test's server then gave that file's attributes to the second fetch, whose chunks got `ESTALE`.

**Cost.** Setting the times or the mode of a directory above a file during its read, while the parent changes too, costs a fetch. If that meets every fetch that the item has left, the read gives `EIO`. During a save, once is enough to fail it.

**What remains.** These follow from the code, and no script shows them. They belong to [the limit of swaps that a new name hides](swapped-clone-with-new-name-mixes.md).

- A swap that is put back, and then given a name before the look that follows the read.
- A name that is made just before the rollback: within `--clock-skew` and 10 ms, so 60 ms by default, or in the same or the previous second where stamps are whole seconds. The two stamps of one new name may differ by that much.
- A storage clock that falls behind by more than the skew after the launch has read it.

**Tests.** `TestWhatIsReadDuringASwapIsFetchedAgainThoughTheDirectoryHasGainedAName`, and the others in `storage/doubt_test.go`. The script gave the old bytes and exit 0 in 4 of 4 runs, and the other version's in one run without the fix.

**Check.** An independent tester (a model) got the old bytes from 4 of 4 swaps that met the open of a file of 4 or 40 MiB, two with `--software`, where 57faf446 gave wrong ones, added unit tests for saves and for listings in runs, and found that [copies above the input now fail right jobs](copies-above-input-spend-fetches.md).
