# One second of storage errors gives EIO 20 s later, if it meets two reads that overlap
Case: `load-overlapping-reads-fail-in-brief-outage`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Storage failed for 1 s under a read of 4 KiB and one of 256 KiB around it. The large one gave `EIO` after 20 s.

**Cause.** Each failure spent a fetch of the shared page, and the small read took the last. The large one's `ErrSpent` was final, though it could have been made from its parts.

**Fix.** If an overlapping item has been granted since a fetch began, `ErrSpent` starts the fetch again. That alone made the case right 5 of 5, with reads of 17 to 20 s. Another fix has since had overlapping ranges read one after the other, which also passed it, in 5 s. This one stays for a read that has given up waiting for the other.

**Test.** `TestARangeIsMadeFromThePieceThatTookItsLastFetch`.

**Cost.** None is known.

**Seen on the way.** `go test -race ./internal/origin` died once with a `SIGSEGV` in Go's runtime, under the fake's `time.AfterFunc(0)`. In a synctest bubble a timer that is already due fires on its maker's thread, with the one race context that the bubble's own timers use. The fake now starts a goroutine instead.
