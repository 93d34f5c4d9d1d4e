# In the last allowed pass, a read failed because another record in its chunk had no fetch left

Case: `read-fails-for-neighbours-bytes`. Status: fixed.

**Found by** the author of [a trial](../full-from-the-start.md), in a log of every fetch.

**How it showed.** In the simulation, third passes over shuffled records of 5 MB had two errors with no fault. It was not shown on real processes.

**Cause.** The read had asked for its whole chunk. A neighbouring record had been read for the last time and evicted, so the root could not make the chunk. The read's own bytes were at hand.

**Fix.** A read whose chunk has no fetch left asks for its own pages.

**Test.** `TestAReadFailsOnlyIfItsOwnBytesHaveNoFetchLeft`.
