# A chunk and its pieces, read side by side, spent all three fetches at once
Case: `overlapping-ranges-spend-all-fetches`. Group: `input`. Status: fixed.

**Found by** running `tcfault scenarios reboot-members` on overloaded cores. In 2 of 17 runs a healthy node got `EIO` for a piece of input with no fetch left.

**Cause.** Since 13137a22 the nodes of a full job ask for pieces of many sizes, while others ask for chunks. Ranges that overlapped had their turns together, and each took a fetch: a log showed three in 0.2 s. A root that died could then lose the last.

**Fix.** One is read first, and the other looks again for what it can be made from (`origin/overlap.go`). A piece with no fetch left has all nodes searched for its chunk. A range waits for both of its halves at once: one after the other they took 15 s.

**Test.** `TestRangesThatOverlapAndComeTogetherTakeOneFetch` and the others in its file.

**Runs.** None of 17 failed, under a like load. In 6 of them some bytes still had a third fetch, against 9 of 17 before and none of 10 at ee62eeb2. Those that were traced came singly, mostly for a chunk whose pieces an earlier root had fetched.
A root that dies in such a fetch [still causes an error](../counted-copies.md#a-root-that-dies-in-a-last-fetch), so the scenario can still fail.

**Cost.** A read can wait 5 s for another. The first form [failed a right job](overlap-on-busy-storage-queues-twice.md).
