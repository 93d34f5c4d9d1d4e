# After a step had left a child, each later `start` in that shell got a temporary prefix

Case: `last4-prefix-stays-temporary`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** The child had ended, but the emptied directory was not swept.

**Cause.** It is [kept for ranks](leftover-after-stop.md), but the sweep also counted processes that had only inherited the shell's old prefix.

**Fix.** For an emptied directory the sweep too counts only ranks.

**Test.** `TestANameStaysTakenWhileARanksChildMayLookThere`, seen to fail without the fix.
