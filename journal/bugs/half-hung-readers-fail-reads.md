# Readers on which only some files hung kept getting chunks, and ranks got `EIO`

Case: `half-hung-readers-fail-reads`. Status: fixed.

**Found by** an independent tester (a model), in a fix of this round (1553763d).

**How it showed.** On five readers of six, reads of half of the files hung. Ranks' reads failed after 26 s, though the root could have made them.

**Cause.** Any chunk from a reader passed for progress on all of its reads, and also ended its rest.

**Fix.** Only reads that may be ahead of a read count as its progress. Once ranks run, the short limit holds whether or not one waits yet. A rest lasts while a read that was given up still hangs, for up to a minute.

**Tests.** `TestReadersOnWhichSomeReadsHangAreGivenUpSoon`, whose slowest call took 11.2 s without the fix and 6.3 s with it, and `TestARestEndsOnceAllThatWasGivenUpHasCome`.
