# 800 readers of a directory whose listing takes 17 to 24 s got `EIO`
Case: `crowd-passes-late-listing`. Status: fixed. It was never released.

**Found by** the author of [the mark for slow listings](core-lookup-waits-for-long-listing.md), as its cost, and shown again by an independent tester (a model).

**Cause.** After 17 s, all lookups stopped waiting for the listing. Those with no row yet were forced one at a time, and took turns with the listing that would have served them all.

**Fix.** Eight such lookups pass each run of a late listing. The others wait at the root for the next run, until the listing ends or has 131,072 names. That is how long they waited before the mark.
A later mark was weighed and not built: it leaves a lone reader too little time.

These are 800 readers of 50,000 names on two nodes, one run each.

| storage is | d0525c56 | with the mark alone | now |
|---|---|---|---|
| 50 ms away | 21.7 s | 98 of a node's 400 fail | 21.2 s |
| 55 ms away | 23.9 s | not run | 23.4 s |

**Test.** `TestOnlyAFewLookupsPassAListingThatIsLate`.
