# Lookups in a directory can give `EIO` for a few seconds after storage is back

Case: none yet; `tcfault scenarios storage-fail --seed 7302` showed it once in five runs. Section: 10. Status: open.

**Found by** [the seventh check](../seventh-independent-check.md#the-find-errors-outlast-an-outage), which has steps that show the rule behind it every time, at adc8a08 too.

**Cause.** A lookup may have queued in the kernel behind one that failed in its directory, so for 4 s it inherits that one's wait (`history.callBegan`). If it then has to wait at all, it fails at once. That this caused the failed run is likely, and not proved.

**Fix.** None. The scenario is unchanged.

**Tried and wrong.** Only on paper. A thread's age could bound what it inherits. But an older call can wait unseen for a young thread's lookup of the same name, and would then pass 30 s. Nor would it help a rank that has run for long.
