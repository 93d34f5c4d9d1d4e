# The shim took the user's own `*-launcher/bin` off PATH
Case: `review-shim-drops-users-path`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the code, by review.

**How it showed.** Ranks ran the next program of that name, with exit 0.

**Cause.** Every entry that ended in `-launcher/bin` was taken for a shim's directory.

**Fix.** Only the whole name of a launch's directory is.

**Test.** `TestAShimNeedsNoVariableAndLeavesTheUsersPath`, seen to fail without the fix.
