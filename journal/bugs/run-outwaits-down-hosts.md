# A run on a running cache had no verdict in time if a hundred hosts were down

Case: `run-outwaits-down-hosts`. Section: 10. Status: fixed.

**Found by** an independent tester (a model), on a simulated clock. It came with [the control tree](../one-control-tree.md), and was never released.

**How it showed.** With 150 hosts down that had been used, the checks at a run's end took 62 s. A run waits 32 s, and then fails with "does not say whether it gave any error".

**Cause.** The launcher tried a shell on each of those hosts, 32 at a time. Before, it tried one round of 256.

**Fix.** A run's check has one round of shells. The other hosts count as what the tree has found, and the job's end still tries them all.

**Test.** `TestARunHasItsVerdictInTimeHoweverManyHostsAreDown`.

**Tried and wrong.** Nothing else was tried.
