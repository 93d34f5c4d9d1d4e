# One keeper with a slow link gives other nodes `EIO` in the second epoch
Case: `recovery-slow-keeper`. Section: 10. Status: open.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** 25 of 132 files failed, though they had fetches left.

**Cause.** A search waits for a slow holder until the hedge budget lets it go, whatever the deadline of the rank.

**Fix.** None was tried, for lack of time. A search that nears its deadline could use a fetch that is left.
