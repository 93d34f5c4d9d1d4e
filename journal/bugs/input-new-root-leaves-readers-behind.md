# One kill of the root node's cache process makes a first pass in order over large input give EIO
Case: `input-new-root-leaves-readers-behind`. Group: `input`. Status: open.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** The window's stamps were only in the old root's heap.

**Fix.** A new root places what nodes are reading by the order of the ledger's grants. See [the design and its cost](../fetch-budget.md).

**Test.** `TestANewRootLeavesNoSlowNodeBehind`.

**Runs.** Right 3 of 5. So it stays open. The machine was badly overloaded, and what failed was not traced. A lead: while a survey is late, the root goes by the last one, and a new root assumes that no node is behind.

After [the changes for shuffled input](../unread-bytes.md), which do not aim at it, it was right 4 of 5, again on an overloaded machine.

At a7cbcbe9 it was right 7 of 7, twice on four cores with 24 busy loops. It stays open, since no change is known to explain the earlier failures.

It showed again in 2 runs of 7, at a load of 300 to 600 on 32 cores, and was not traced.
