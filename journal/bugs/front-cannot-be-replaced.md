# A node that was cut off lost its mount for good if its mount process died meanwhile
Case: `front-cannot-be-replaced`. Group: `deadline`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "Its mount process could not be replaced", and `ENOTCONN` after the cut had ended.

**Cause.** A new front needed the top directory, which had been evicted.

**Fix.** The first front records every item that it reads before it serves, in `job/legacy`. A later one starts from that record, and does not ask again whether the job has opened (`front/start.go`).

**Test.** `TestANewMountProcessStartsWithNothingFromTheCache`. The case is right 5 of 5.

**Cost.** Each node keeps one more copy of the stored manifests and chunk tables of its snapshots and memories, outside the cache's size. That was not measured.
