# With one node of three frozen, a clean restart of a second stops fetching

Case: `final4-clean-restart-beside-frozen-node`. Section: 10. Status: open.

**Found by** an independent tester (a model) of the final code.

**How it showed.** The root got `EIO` for a new file, until the first node was thawed.

**Cause.** [The fix for a dead node](core3-clean-restart-beside-dead-node.md) takes an open port for a voter, and the kernel accepts for a frozen node. A job of over 64 nodes does not look at all.

**Fix.** None was tried, for lack of time.
