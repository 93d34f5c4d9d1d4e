# A rank that announces 80 MB of records with `WILLNEED` swells the mount process by 200 MiB or more, and is killed at the job's limit

Case: `announced-records-run-job-out-of-ram`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: hang or crash
- Needs: the system's limits (load: thousands of announced records, in a job of 1 GiB)
- Promise: commands.md, `--cache-memory` is "how much of the cache is kept in RAM", here 32 MiB. known-issues.md advises announcing "at least two pages at a time", as this does.
- Shows: a rank of 550 MiB announces 10,000 records of 8 KiB. Got: SIGKILL, status 137. The report said "The cache held up to 428 MiB", and advised a lower `--cache-memory`. 3 of 3 runs. The ordinary path passed 3 of 3. With no announcements (1 run) the heap was 14 MiB. With no kill, it reached 380 MiB, and 480 MiB for records of 128 KiB.
- Cause: `server.answer` (mount/fuse/request.go) gives each waiting read a goroutine and a buffer of 132 KiB, whatever its length. `mostReading` allows 12,288, whatever the job's RAM. Inferred.
- Fix: take the buffer once the item has come. Bound `mostReading` by the job's RAM; the kernel asks again for refused read-ahead.
