# With one node of three frozen, a clean restart of a second stops fetching

Case: `final4-clean-restart-beside-frozen-node`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the final code.

**How it showed.** The root got `EIO` for a new file, until the first node was thawed.

**Cause.** [The fix for a dead node](core3-clean-restart-beside-dead-node.md) takes an open port for a voter, and the kernel accepts for a frozen node. A job of over 64 nodes does not look at all.

**Fix.** A node counts as running only if it hangs up on the caller within a second. A job of over 64 nodes still does not look.

**Test.** `TestANodeIsRestartedInGoodOrderBesideAFrozenOne`, seen to fail. Its first form stopped a real node, and passed without the fix, since a node undoes `SIGSTOP`.
