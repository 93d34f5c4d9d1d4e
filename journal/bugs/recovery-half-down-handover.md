# With half of the nodes down, a short hang of the root's mount left the job with no root for good
Case: `recovery-half-down-handover`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** With 2 nodes of 4 dead, the root's mount hung for 5 s. Every new read gave `EIO` from then on.

**Cause.** Half of the nodes can commit, but an election needs more. `Transfer` resigned at once, which cannot be undone.

**Fix.** The leader first begins a new round, and resigns only if the heir and a majority of voters answer it. The last round would not do: in an idle job it may be 16 s old. The case now gets its data in 5.0 s. A handover costs one more round. One that cannot succeed holds up grants for 1.5 s, and the next is not tried for 4 s. A node that dies between that round and the election can still leave half of the job without a root, as the root's own death would.

**Test.** `TestALeaderStaysIfNoSuccessorCouldBeElected`, seen to fail without the fix. `TestSearch/transfer` has the new step.
