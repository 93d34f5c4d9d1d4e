# After a `du`, directories that the job had fetched gave `ESTALE` in a huge directory

Case: `scan-makes-held-directory-stale`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** One node read 20 of 60,000 sample directories, which were then touched. Another node, where a rank had run `du`, got `ESTALE` for all 20.

**Cause.** With no listing at hand, the node asked for a stat of each directory. The root asked storage, though its ledger had the entry, and the lookup returned the refusal.

**Fix.** As for [`scan-makes-storage-look-missing`](scan-makes-storage-look-missing.md): a stat that fails is followed by the entry.

**Test.** `TestOnlyTheEntrySaysThatALookupFails`.
