# A root whose cache was full of small files could deadlock, and ranks got `EIO` with no fault
Case: `operator2-second-launch-wedges`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, who could not establish the cause.

**How it showed.** One pass over 1,024 files of 400 KiB stalled in a second launch, in up to 10 runs of 15. `status` gave no answer. It hardly showed on a crowded machine.

**Cause.** A build that dumped its goroutines showed it. Compaction waited for a frame while it held the lock that keeping needs. Every other frame was a last copy, or was held by the root until its item was kept.
The links' readers then waited for a frame too. The trace's replay only made the root busy enough.

**Fix.** Compaction and raising take a frame only if another is left to evict, and otherwise give up. So does a hold. A hold may share a segment that is held already, but not one that is held only while it is being written.

**Test.** `TestKeepingACopyNeverWaitsForAHoldToEnd` and `TestNothingIsHeldInTheLastFrameThatCanBeEvicted`, seen to fail without the fix. The case was run on 4bc25d9 with this fix alone,
since later changes hide it: 20 later launches passed, five at a time.

**Tried and wrong.** A stress test of the store with 64 goroutines never deadlocked. My first fix left the shared segment out, and one launch in about 16 still stalled. The processes ignore `SIGQUIT`, so that gave no dump.
