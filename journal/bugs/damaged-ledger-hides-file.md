# One flipped bit in the root node's ledger made a file "not found" on every node

Case: `damaged-ledger-hides-file`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Three nodes restarted with empty disks, and one bit of a name had flipped in the root node's ledger. All nodes gave `ENOENT` for `sample7.dat`, and listed `sample6.dat`.

**Cause.** Entries had no checksum, and the root gave the damaged value fresh digests.

**Fix.** Each entry ends in a CRC-32C, and each word of the header has 12 bits of checksum, so that one instruction still stores it. A process checks all of them as it starts, and counts as rebooted if one is wrong. One that meets damage later ends, and the next does that.

**Cost.** A grant takes 15 bytes in place of 11, in memory and between nodes. Each start of a cache process reads its whole ledger once more. If too many nodes' ledgers are damaged, fetching stops, as after their reboot.

**Test.** `TestANodeWhoseLedgerIsDamagedOrShortCountsAsRebooted` flips every bit. `TestARunningProcessUsesNothingThatHasBeenDamaged`.
