# A lost link between two racks gives EIO on nearly all nodes, even those of a third rack that can reach every node
Case: `scale-cut-between-two-racks-fails-job`. Group: `at-scale`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With 71 nodes and racks A and B parted, all of rack C got `EIO`.

**Cause.** Only a node near a tree's top made a detour, and only by a standby. A stranded node kept its children.

**Fix.** Any node that reaches neither a parent nor the root makes a detour. It tries the standbys, eight nodes spread over the job, and its children, for 2 s each.

**Test.** `TestEveryNodeIsServedThoughTwoRacksOfThreeAreParted`, simulated with 36, 71 and 200 nodes. The slowest call took 5.2 s. The case was right in 4 runs, and a fifth did not run.
With 35 or 36 nodes it is right too, but so is 3cbe8d6, so that confirms nothing.
At a7cbcbe9 it was right five times running with 71 nodes, at a load of 150 to 230, and its script was removed. The test fails if only the nodes near the top of a tree may make a detour.

**Cost.** On slow storage a node that is on a detour can be sent an item several times.
