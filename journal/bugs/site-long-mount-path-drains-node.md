# Any user could drain a node with a mount at a path of over 64 KB
Case: `site-long-mount-path-drains-node`. Group: `harmless-site`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The prolog and the epilog failed with "token too long".

**Cause.** The library gives up on the whole mount table at such a line.

**Fix.** `internal/mounttable` cuts the fields of that line first.

**Cost.** One copy of the table.

**Test.** `TestMountAtAVeryLongPathDrainsNoNode`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
