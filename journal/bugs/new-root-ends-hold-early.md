# If the root node is paused during the hold for small files, the new root node ends the hold at once, and healthy nodes get EIO

Case: `new-root-ends-hold-early`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: an ordinary fault, at the system's limits (load). The input has many directories and small files. Shown with 1,200 readers at 100 operations a second. At 2,000 it needs about 15,000 (inferred).
- Promise: "When a node fails, the other nodes normally just wait", and `--path` prevents overload (docs/promises.md). The preload ends when the rest can arrive in time (docs/prefetch.md).
- Shows: expected a hold until about 2,750 of 3,000 files. After a pause of 5 s it ended at about 300, and every healthy node got EIO. 3 of 3 runs. Control: 2 of 2 pass.
- Cause: `walk.visit` in internal/root/walk.go adds operations for each directory, even one that came from the ledger. Their bytes count as `Kept` too. So `holdForInput` in hold.go measures thousands of operations a second in its first 250 ms. Inferred from the code.

**Fix.** No rate is measured. A new root node walks the input again, and ranks wait for the end of that. See [one-hold](../one-hold.md).

**Test.** `TestANewRootGoesOnWithTheHoldForSmallFiles`.
