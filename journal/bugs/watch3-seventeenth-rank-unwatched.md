# A rank that comes while a node has 16 watchers has none once those have ended

Case: `watch3-seventeenth-rank-unwatched`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the ranks' watcher and other fixes.

**How it showed.** The node was then killed, and that rank's worker imported the wrong copy.

**Cause.** The front turns it away, and no watcher learns of it.

**Fix.** None was tried, for lack of time. It could join a watcher that is there.
