# Packs in a tmpfs got a rank killed

Case: `packs-in-tmpfs-kill-rank`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--packs-dir /tmp` on a node with no disk, 600 MB of packs counted against the job's RAM.

**Cause.** Nothing asked what the directory was on.

**Fix.** A node keeps no packs in RAM, and says so.

**Test.** `TestNoPackIsKeptInRAM`.
