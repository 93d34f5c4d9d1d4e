# Files gave `EIO` for good while roots were struck
Case: `campaign`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** At most two nodes of ten were down.

**Cause.** Spare copies were not counted, and could be evicted.

**Fix.** That of [one_flaky_node](one_flaky_node.md).

**Test.** `TestLosingSeveralNodesAtOnceAgainAndAgainCausesNoError`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
