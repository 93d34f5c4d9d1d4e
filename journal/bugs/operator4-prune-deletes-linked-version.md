# `prune` deleted a version that a link led to by way of another

Case: `operator4-prune-deletes-linked-version`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, and of two users on one node.

**How it showed.** FILE and `paper.snap` led to links in `releases`, and those to versions. `prune` removed both versions, and exited 0.

**Cause.** It read each link once, where a launch follows the whole chain.

**Fix.** It also keeps whatever any link in FILE's directory ends at, and fails if it cannot tell.

**Test.** `TestPruneKeepsWhatALinkLeadsToByWayOfAnother`, seen to fail without the fix.

**Tried and wrong.** Following the chains in the code that a save shares. A save would then hang on any link beside it that leads to hung storage.
