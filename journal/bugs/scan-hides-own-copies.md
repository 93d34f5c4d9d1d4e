# After a scan, a node with no root could not read files that it had cached

Case: `scan-hides-own-copies`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** A rank took the sizes of 36 MB of files, and the root of two nodes crashed. All 30 preloaded files gave `EIO` after 25 s.

**Cause.** The lookup asked for a stat, which only the root can make, without looking for the entry in its own cache.

**Fix.** It takes the entry if the node has it. If a stat is half of the deadline late, it asks for the entry too, which another node may have.

**Test.** `TestAScanAsksNothingAboutAFileThatTheNodeHas`, `TestAReadOfWhatIsAtHandAsksForNothing` and `TestOnlyTheEntrySaysThatALookupFails`.

**Left.** With no root, a lookup after a scan waits 12.5 s before it asks other nodes for their copy.
