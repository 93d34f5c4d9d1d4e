# In the third pass over large input, nodes that read a little slower get EIO
Case: `input-third-pass-leaves-slow-node-behind`. Group: `input`. Status: open.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** The start of the last pass filled every keeper for good.

**Fix.** Last fetches beyond half of a cache take turns, and the window shrinks to a third for them. See [the design and its cost](../fetch-budget.md).

**Test.** `TestTheLastPassLeavesNoSlowNodeBehindAndLaterInputIsStillShared`.

**Runs.** Right 3 of 5. So it stays open. The machine was badly overloaded, and what failed was not traced. A lead: while a survey is late, the root goes by the last one, and a new root assumes that no node is behind.

After [the changes for shuffled input](../unread-bytes.md) it was right 4 of 10, and just before them 6 of 7. Four of those six failures came at the heaviest load, when no earlier build was running. One came beside an earlier build that was right, and one beside an earlier build that failed too. The first five were the slowest node's, in the last eighth of the third pass. A logged run fetched only whole chunks, which those changes hardly touch, but a link to them has not been ruled out.

**A cause, traced by an independent tester (a model).** Run side by side, the script was right 8 of 9 just before those changes, and 5 of 9 with them. A log of every copy showed a chunk that was given up half a second after it came, while older ones stayed.
Late copies take turns, but a patrol offers a full replica its own copies again, and each offer moved one to the back. So the newest came to be first. That code is older than those changes, and why they made it likelier is not known.

A late copy now keeps its turn (`TestLateCopiesGiveWayInTheOrderOfTheirComingThoughTheyArePlacedAgain`). The script was then right 14 of 15. The other run failed in another way, on two fast nodes a third of the way through, at a load of about 350. That was not traced, so it stays open.

At a7cbcbe9 it was right 8 of 8, three times on four cores with 4 or 24 busy loops. That failure did not recur, and is still not explained.
