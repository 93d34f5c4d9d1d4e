# Lookups in a directory could give `EIO` for a few seconds after storage was back

Case: none; `tcfault scenarios storage-fail --seed 7302` showed it once in five runs. Section: 10. Status: fixed.

**Found by** [the seventh check](../seventh-independent-check.md#the-find-errors-outlast-an-outage), which has steps that show the rule behind it every time, at adc8a08 too.

**Cause.** A lookup may have queued in the kernel behind one that failed in its directory, so for 4 s it inherited that one's wait (`history.callBegan`). If it then had to wait at all, it failed at once. That this caused the failed run is likely, and not proved.

**Fix.** Before it answers the failed lookup, the mount notes which threads sleep in the kernel, and in which calls. Only those calls inherit, and others while one of those may be waiting for them.
Where `/proc` hides a thread's call, the old rule stands.

**Test.** `TestOnlyACallThatQueuedBehindAFailedLookupInheritsItsWait`, on a real mount, seen to fail. The unchanged scenario passed five runs of five on the fix's first form, which alone proves little.

**Tried and wrong.** A thread's age, only on paper: an older call can wait unseen for a young thread's lookup. The first form counted any thread that was still in its call, so strangers on a busy machine kept the old rule in force.
Such a thread must now name a path, and have woken since.

**What remains on overloaded cores.** An independent tester (a model) ran the scenario at a load of 200 to 500 on 32 cores. Alone, the last `EIO` came 4.6 s and 5.4 s after the outage with the one queue, and 4.8 s at d0525c56. The scenario allows 5.
Side by side, each failed three runs of four, some of which also ran out of threads. So the queue is not shown to be the cause.
The late errors all said "did not arrive in time". A deadline runs from an item's first waiter, so a new call fails at once if the root has yet to come to an item that was first wanted 25 s ago.
CI does not run this scenario. That is the row `overloaded-errors-outlast-outage`.

**It is the product's fault, and needs no overload.** That row's script stalls slow storage for 27 s, and reads 150 files again 6 s later. All gave `EIO` at once, in two runs of two. With no reads during the stall, none failed.
The scenario, run once more on four busy cores, failed with two calls that began 3 s after the outage and ended together 2 s later. That fits this cause.
One way out is a new deadline for a caller who comes a second or more after the last one gave up. It was not built. On a starved node a retry can come that late, and its call would then [take 50 s](starved-node-passes-deadline.md).
And it would save few jobs, since the item's first waiter has had an error already, which fails the job.

**Its fix.** A call that comes when the first waiter's whole 30 s have passed has a deadline of its own. A retry that came so late would be past its deadline anyway. `TestACallThatComesAfterTheFirstWaitersDeadlineHasItsOwn` shows it, and none of the script's 150 reads fails.
For the 5 s after an item has timed out, new calls for it still fail at once. [One clock for a node](../late-calls.md) was tried first.
