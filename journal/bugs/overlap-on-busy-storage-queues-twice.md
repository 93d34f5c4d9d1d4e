# Since 51d214e8, a read that overlaps another's queues twice on busy storage, and gives EIO
Case: `overlap-on-busy-storage-queues-twice`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A regression: a right job fails with no fault. **Promise.** C10 (one shuffled pass over input that outgrows the caches).

**Trigger.** The job is full and fetches pieces. Storage is busy, so that each read queues for over half of the deadline (14 s here). One rank reads 4 KiB of a record, and half a second later another reads the whole record.

**How it shows.** The large read gives `EIO` after 25 s, "did not arrive in time", and the job exits 1. Some 600 other reads take at most 18 s. It takes 14 s with 8ddf5a4e, with a build that lacks only the later commits (ff992a4a), and in the control, where the two do not overlap.

**Cause.** Both ranges queue, since `rangeReads` knows only those that have had their turn. At the large one's turn, `beginRead` gives `ErrConflict`, and the turn is lost. `assemble` then puts its halves at the back of the queue.

**Fix.** A range that has queued for over a fifth of a request's time keeps its turn.

**Test.** `TestARangeThatHasQueuedLongKeepsItsTurn`. The case is right 5 of 5.

**Cost.** On storage that busy, ranges that overlap each spend a fetch again.
