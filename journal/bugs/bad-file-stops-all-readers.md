# With `--readers`, a few bad files stopped all readers

Case: `bad-file-stops-all-readers`. Status: fixed.

**Found by** an independent tester (a model), in a fix of this round (1553763d).

**How it showed.** One directory's files gave `EIO` on every node. Reads of healthy files failed after 26 s.

**Cause.** After a reader's error, all chunks of the mount waited while the root tried the failed file again and again.

**Fix.** They wait only for a look at the mount's top. The file gets one attempt, for which nothing else waits.

**Test.** Only the case shows it, since simulated storage has no bad files.
