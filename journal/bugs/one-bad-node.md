# One full `/tmp` of eight stopped the start under Slurm
Case: `one-bad-node`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** The whole launch failed.

**Cause.** One broadcast carried the program to all hosts, and failed as a whole.

**Fix.** Hosts fetch it down a tree, and one that cannot is left out. See [start-down-a-tree](../start-down-a-tree.md).

**Test.** `TestANodeWithAFullDiskIsNamedAndLeftOut` and `TestALinkThatDropsDuringTheStartCostsOnlyItsNode`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
