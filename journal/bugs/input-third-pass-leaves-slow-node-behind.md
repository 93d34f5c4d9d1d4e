# In the third pass over large input, nodes that read a little slower get EIO
Case: `input-third-pass-leaves-slow-node-behind`. Group: `input`. Status: open.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** The start of the last pass filled every keeper for good.

**Fix.** Last fetches beyond half of a cache take turns, and the window shrinks to a third for them. See [the design and its cost](../fetch-budget.md).

**Test.** `TestTheLastPassLeavesNoSlowNodeBehindAndLaterInputIsStillShared`.

**Runs.** Right 3 of 5. So it stays open. The machine was badly overloaded, and what failed was not traced. A lead: while a survey is late, the root goes by the last one, and a new root assumes that no node is behind.

After [the changes for shuffled input](../unread-bytes.md) it was right 4 of 10, and just before them 6 of 7. Four of those six failures came at the heaviest load, when no earlier build was running. One came beside an earlier build that was right, and one beside an earlier build that failed too. The first five were the slowest node's, in the last eighth of the third pass. A logged run fetched only whole chunks, which those changes hardly touch, but a link to them has not been ruled out.
