# One node of eight rebooted four times, and files gave `EIO` for good
Case: `one_flaky_node`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** Each reboot cost the same files a fetch.

**Cause.** Spare copies were not counted, and the node stayed their keeper.

**Fix.** Two copies are counted, and a node that keeps rebooting is offered them last. See [counted-copies](../counted-copies.md).

**Test.** `TestANodeThatKeepsRebootingLosesLittleAndThenNothing`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
