# A pause by the freezer of cgroup v1 costs a node its mount, though no rank waits

Case: `v1-freeze-costs-idle-mount`. Section: 12. Status: fixed.

**Found by** an independent tester (a model) of the fixes to watchers, frozen nodes and populating calls.

**How it showed.** The node's cache processes were frozen for 26 s while its ranks were idle. All later reads gave `ENOTCONN`.

**Cause.** The partial fix of [`frozen_node_v1`](frozen_node_v1.md) ended any front that had been frozen for 22 s.

**Fix.** The watcher acts only while the kernel counts a waiting call on its mount. A call that comes late in a freeze waits about 10 s before the mount is ended.

**Test.** `TestTheOlderFreezerCostsAnIdleRankNothing`, seen to fail.
