# A nearly purged tree replaced its snapshot
Case: `partial-purge-replaces-snapshot`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** 1 file of 301 was saved, and `prune` removed the only copy.

**Cause.** The guard asked only whether any file was left.

**Fix.** A save refuses a tree that has lost nine files in ten, or over half with their directories left. A smaller loss still passes.

**Cost.** Shrinking on purpose needs `--shrink`.

**Test.** `TestAPurgedTreeReplacesNoSnapshotUnasked` uses `--shrink`, so it was not run on the old code. The case is right in 5 of 5 runs.
