# While storage stalls, a small read takes 48 s if other ranks have announced many thousands of single pages
Case: `advised-pages-pass-deadline`. Group: `deadline`. Status: open, on a starved machine only.

**Found by** the author of the fix for larger records.

**How it showed.** As [the case with larger records](front-advised-reads-pass-deadline.md) did.

**Cause.** A read ahead of one page looks like the read of a page that is needed, so it is not refused.

**Fix.** A read of one page that two others of its thread have followed [is sure to be ahead](announced-records-run-job-out-of-ram.md), and is dropped when there is no room. So the kernel holds none back.

That alone gave 30 to 42 s on a crowded machine. The 12,288 that had found room failed together, and each searched the history three times and inspected its caller. One that has proved to be ahead now does neither.

**Test.** `TestWithNoRoomOnlyAThreadsLastTwoPagesAreAwaited`, and its script. That passed 9 runs of 11, on 32 cores with a load of 250 to 700. The others took 31 and 32 s, as [any call can there](starved-node-passes-deadline.md). It has not been run on a quiet machine.
