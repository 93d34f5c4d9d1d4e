# On equal slow links, the root node takes its own queue for stuck reads, so storage serves chunks twice though nothing fails

Case: `full-link-fetches-twice`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: other broken promise
- Needs: the system's limits (load). The root node's downlink stays full. Seen at 50 to 300 Mbit/s. Not seen at 450 or 1,000, in one run each with little RAM.
- Promise: 2, "If nothing fails and the data fits in 60% of the nodes' caches together, storage serves it only once" (docs/promises.md).
- Shows: expected no second fetch. Got 5 to 10 hedged reads in a preload of 500 MiB, and in one run a needless handover. 3 of 3 runs. Control, with no limit on links: 2 of 2 pass.
- Cause: the `reads` window in internal/root/queue/queue.go has no `Target`, so it never drains. Its round trip then includes its own queue, and `Window.End` grows it to four of those. Reads wait over 3 s, and `hedge` in internal/cache/handover.go calls them stuck. The hedges are proved by the log. The window's growth is inferred.

The window had not grown: a log showed 9 to 19 reads under way. The link was shared unevenly, so that single reads waited up to 9 s while 90 MB passed them.

**Fix.** While storage gives the root 4 MiB a second, a read is hedged only for a rank that has waited 10 s, or once it has been stuck for 25 s. [The design](../age-spends-no-fetch.md) has the costs.

**Test.** `TestAReadThatWaitsBehindTheRootsOwnIsNotHedged` has the rule. Only the case shows it on real links.
