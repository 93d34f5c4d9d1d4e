# On FUSE storage with the write-back cache where the user cannot write, a rank reads old and new bytes
Case: `unseen-writeback-fuse-mixes`. Group: `weak-proof`. Status: open.

**Found by** an independent tester (a model).

**Cause.** The kernel then ignores the server's times, and only a write shows that it does.

**Tried.** Two mounts, with and without that cache, were compared for a sign that needs no write. Their rows in `mountinfo`, their settings in `/sys/class/bdi`, `stat`, `statfs` and `lsattr` did not tell them apart. To refuse all FUSE storage that the user cannot write would fail right jobs.

**Why it is a limit.** The kernel answers even a forced `stat` with the times that it first saw, so the overwritten file looks just like one at rest on an honest read-only mount. Neither the command nor the table of mounts shows the case, so it cannot be refused alone.

**The fix that is left** is to refuse all FUSE storage of unknown type, which the design rules out: it keeps such storage.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
