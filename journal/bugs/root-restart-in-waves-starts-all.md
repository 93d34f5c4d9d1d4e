# If the root node's cache process is killed during a wave, all other nodes start their ranks at once, and get EIO

Case: `root-restart-in-waves-starts-all`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: an ordinary fault, at the system's limits (load). The kill must come 10 s or more into a wave that lasts 15 s. No node freezes.
- Promise: "When a node fails, the other nodes normally just wait a little longer" (docs/promises.md). Waves prevent this overload (docs/known-issues.md).
- Shows: expected waves of 1 to 3 nodes. Got 13 nodes that started together after 18 to 25 s, and EIO on healthy nodes. 3 of 3 runs. Control: 2 of 2 pass.
- Cause: the new process begins `watchWave` (internal/root/waves.go) again, for 15 s more. `awaitOwnWave` in internal/cache/wave.go gives up after 25 s, and starts the ranks. Also, `startWave` takes its guess at storage's rate before the watch, when a new root has timed nothing. In one run that let 7 nodes start instead of 1. Inferred from the code and the log.

**Fix.** A node waits longer for a wave than a root node can watch one. A root node makes no wave larger than one that another started. See [one-hold](../one-hold.md).

**Test.** `TestNoWaveStartsWhileTheLastStillLoads`, where the root is killed.
