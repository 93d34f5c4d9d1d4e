# A rank that announces 80 MB of records with `WILLNEED` swells the mount process by 200 MiB or more, and is killed at the job's limit

Case: `announced-records-run-job-out-of-ram`. Status: fixed.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: hang or crash
- Needs: the system's limits (load: thousands of announced records, in a job of 1 GiB)
- Promise: commands.md, `--cache-memory` is "how much of the cache is kept in RAM", here 32 MiB. known-issues.md advises announcing "at least two pages at a time", as this does.
- Shows: a rank of 550 MiB announces 10,000 records of 8 KiB. Got: SIGKILL, status 137. The report said "The cache held up to 428 MiB", and advised a lower `--cache-memory`. 3 of 3 runs. The ordinary path passed 3 of 3. With no announcements (1 run) the heap was 14 MiB. With no kill, it reached 380 MiB, and 480 MiB for records of 128 KiB.
- Cause: `server.answer` (mount/fuse/request.go) gives each waiting read a goroutine and a buffer of 132 KiB, whatever its length. `mostReading` allows 12,288, whatever the job's RAM. Inferred.
- Fix: take the buffer once the item has come. Bound `mostReading` by the job's RAM; the kernel asks again for refused read-ahead.

**Fix.** The cause was as inferred. A reply's buffer now goes by the read's length, and reads that wait may count for an eighth of the job's RAM (`mount/fuse/room.go`). Each counts for its buffer and 300 KiB, which it can take in a snapshot.
Beyond that, read-ahead is refused, and the kernel asks again for the pages that are needed. The heap in the case is 29 to 41 MiB, for 198.

**Single pages** look like needed ones. But a thread that needs a page waits for it, so a read that two others of its thread have followed is ahead of need. It is two, since the kernel can have held one back. With no room, such a read is dropped.

**Tried and wrong.** With that alone, 30,000 single pages still took 278 MiB: the reader handed thousands of requests to workers before the first had entered the room. It now hands on only as many as fit, and they take 50 MiB.

A tester then showed that a full room also refused the read-ahead of 96 ranks that read in order, in a job of 256 MiB. A page at a time, they lost their chunks and ran out of fetches. So each thread may have four reads ahead beyond the room.

**Cost.** A job of 1 GiB fetches about 420 announced records at a time, and one of 16 GiB about 6,700, where both fetched 12,288. The rest are read when they are needed, a page at a time.

**Tests.** `TestWaitingReadsTakeAShareOfTheJobsRAM` and `TestWithNoRoomOnlyAThreadsLastTwoPagesAreAwaited`. Only the case with single pages shows the reader's bound.
