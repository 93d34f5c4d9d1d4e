# After a `du`, storage that the root node lacked looked missing

Case: `scan-makes-storage-look-missing`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** A rank ran `du` on 36 MB of small files, and then read a file on a mount that only its node had. It got `ENOENT`, and the job exited 0.

**Cause.** After a scan, a lookup asked for a stat in place of the entry, and returned its error. The fence judges only entries.

**Fix.** A stat only spares the entry. If it fails for any reason, the lookup asks for the entry, and that says whether and why it fails.

**Test.** `TestOnlyTheEntrySaysThatALookupFails`.
