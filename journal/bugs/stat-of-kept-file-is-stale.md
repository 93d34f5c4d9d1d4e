# Files that the job still had gave `ESTALE` if their copy took over a second

Case: `stat-of-kept-file-is-stale`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** 200 preloaded files gained a hard link. On links of 80 Mbit/s, a rank that took their sizes got `ESTALE` for about 70, which another node then read.

**Cause.** The root makes a stat from the entry, but waits only 1 s for its copy. It then asked storage, and the lookup returned that refusal.

**Fix.** A stat that is refused is followed by the entry, in the view and for remembered files. The root still waits only 1 s, so a scan does not wait for slow holders while storage can answer.

**Test.** `TestOnlyTheEntrySaysThatALookupFails` and `TestARefusedStatDoesNotHideTheEntryOfARememberedFile`.
