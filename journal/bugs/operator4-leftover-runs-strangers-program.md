# A process that outlived `run --software` ran another user's programs from the removed prefix

Case: `operator4-leftover-runs-strangers-program`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Another user made the directory that was first on its `PATH`, and it ran their `date`.

**Cause.** `run` removed the prefix while that process lived.

**Fix.** [The directory stays](leftover-after-stop.md), emptied, until it has ended. At first the whole cache stayed, which [was undone](clients4-child-loses-cache.md).

**Test.** `TestANameStaysTakenWhileARanksChildMayLookThere`, seen to fail.

**Tried and wrong.** To keep the directory after `stop` and after a failed job too was at first dropped, since ranks that are still dying would leave one behind. It was [then built](leftover-after-stop.md), with a short wait for those.
