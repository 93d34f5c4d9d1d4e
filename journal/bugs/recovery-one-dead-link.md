# One dead link between the head of a stripe and the root gives that node `EIO`
Case: `recovery-one-dead-link`. Section: 10. Status: open.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** Its ranks get `EIO` after 25 s, though it reaches every other node.

**Cause.** A head has no source but the root.

**Fix.** None was tried, for lack of time. It could ask by way of a standby.
