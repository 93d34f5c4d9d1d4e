# Small scattered reads of input that outgrew the caches multiplied storage's operations

Case: `reports-scattered-reads-multiply`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** 4,320 reads of 12,000 bytes cost storage about 19,000 operations, and 4,350 with no cache.

**Cause.** Such a read is three or four pieces of a page each. The pieces of a chunk wait 2 ms to share a request, but a single page did not, since it might come from a page fault. So each had its own request and checks.

**Fix.** A page waits too, from when a piece has come too late to share a request, until one has waited in vain. The case now takes 11,100 operations. A read costs three: itself and two `stat` calls. It can take 2 ms longer.

**Test.** `TestAPageWaitsForOthersOnlyWhileTheyComeTogether`.
