# Each `run` that leaves a `sleep` behind leaves a whole cache

Case: `launch4-lingering-caches-pile-up`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** Twenty runs, each with a shell's watchdog, left twenty caches, each sized as if it were alone. With ports in the host file (`FORM=port`) the second run failed with "address already in use".

**Cause.** It was a cost of [keeping the cache for ranks' children](clients4-child-loses-cache.md), whether or not they will ever use it.

**Fix.** That change was undone, so its own bug is open again.

**Test.** None of its own, since the mechanism is gone. The case was run again.

**Tried and wrong.** These were reasoned through, and not built. Nothing tells a `sleep` that will be followed by a read from one that will not.
A time limit, or a later launch that ended the earlier cache, would take it from a child that needs it.
