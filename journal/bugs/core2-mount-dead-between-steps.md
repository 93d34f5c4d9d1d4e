# A mount that died between steps failed nothing
Case: `core2-mount-dead-between-steps`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** The next bare step found 0 of 3 files, and `stop` exited 0.

**Cause.** That of [the dead mount under a script](clients2-dead-mount-stop-exits-0.md).

**Fix.** The same.

**Test.** `TestACacheThatDiedWithNoRankFailsTheJobIfOthersCouldHaveComeForIt`, seen to fail without the fix.
