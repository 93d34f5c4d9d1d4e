# Nodes that unpacked a snapshot each listed a directory in their own order
Case: `history-unpacked-order`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of clients' recorded histories.

**How it showed.** Four ranks that shared out 2,000 files by their place in a listing read some twice and others never.

**Cause.** A tmpfs lists in order of creation, and names were made on all cores at once.

**Fix.** Names had since been made in one order, which relied on how a tmpfs lists. Unpacking is removed: see [operator-unpack-gives-other-files-bytes](operator-unpack-gives-other-files-bytes.md) for the reasons and the cost.

**Test.** `TestADirectoryIsListedInOneOrderLiveOrSaved`. It was not seen to fail, since the earlier fix was already in.
