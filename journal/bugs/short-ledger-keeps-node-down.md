# A node whose ledger was cut short never served again

Case: `short-ledger-keeps-node-down`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Its ledger in `/dev/shm` was cut to 4,096 bytes. Each new cache process panicked, and reads there gave `EIO`.

**Cause.** `Map` trusted the file's size and the length in its header.

**Fix.** A short ledger is [a damaged one](damaged-ledger-hides-file.md), and its node counts as rebooted. One that has lost only its spare room is extended again.

**Test.** `TestANodeWhoseLedgerIsDamagedOrShortCountsAsRebooted` cuts it at every length.
