# Jobs that started together took memories past `TREECACHE_MEMORY_SIZE`
Case: `operator-memories-outgrow-their-size`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three jobs left 48 MiB where 20 were allowed, and later launches left it so.

**Cause.** A job measured the other memories once, before any of the others had written.

**Fix.** It measures them again after it publishes each segment, and removes the least recently used until all fit. The last job to publish sees all. That costs a listing of the user's memories for each segment.

**Test.** `TestMemoriesThatAreWrittenAtOnceEndWithinTheirSize`, seen to fail without the fix.
