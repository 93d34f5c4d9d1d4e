# A cut of 7 s ended the cache under a rank that had outlived its `run`
Case: `start-brief-cut-ends-cache-under-rank`. Group: `cancel`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The rank got `EIO` after the cut was over.

**Cause.** The other hosts took its host's silence to mean that it had no ranks.

**Fix.** Each host answers for the silence of three others, for up to 5 minutes. A refused connection is no silence. So after a host has died, a cache whose launcher has gone stays that much longer.

Three of ten earlier runs gave no result. The test machine was short of process IDs at about those times; no other cause was ruled out.

**Test.** `TestHowLongHostsStayForOneThatNeverLingers`, since [one tree](../one-control-tree.md) has replaced the gossip. The case was right 5 times of 5.
