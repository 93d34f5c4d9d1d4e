# A job wrote to its launch memory, and read its own segments back, by an unchecked path
Case: `memory-used-by-path`. Group: `store`. Status: fixed.

**Found by** a developer (a model).

**How it showed.** By reading, in a search for the mistake of [`job-runs-colleagues-record`](job-runs-colleagues-record.md). A colleague who swapped the memory's name during a job could have traces written in another of the user's directories. He could also have a segment of his own joined into the user's next one, which later launches trust.

**Cause.** The memory's owner was checked at the start, and before each draft. Everything else went by path.

**Fix.** Each write, rename, removal and such read opens the memory, checks its owner, and goes through that descriptor. That costs a few operations for each trace and segment. Packs already did so.

**Test.** `TestAnotherUsersLinkIsNoMemory` and `TestAJobJoinsNoSegmentThatAnotherUserCouldHaveWritten`.
