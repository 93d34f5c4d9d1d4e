# A nearly purged tree replaced its snapshot
Case: `partial-purge-replaces-snapshot`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** 1 file of 301 was saved, and `prune` removed the only copy.

**Cause.** The guard asked only whether any file was left.

**Fix.** A save refuses a tree that has lost nine files in ten, or over half with their directories left. A smaller loss still passes.

**Cost.** Shrinking on purpose needs `--shrink`.

**Test.** It has no test in the project yet. The case was right in its one run. The five runs that confirm a fix are still to do.
