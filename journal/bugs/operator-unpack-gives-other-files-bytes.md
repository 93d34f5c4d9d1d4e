# An unpacked snapshot gave one file's bytes for another
Case: `operator-unpack-gives-other-files-bytes`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** On an export of two volumes, whose inode numbers repeat, a rank read the first volume's module under the second's name, and exited 0.

**Cause.** The manifest took any two records with one inode number and several links for one file, and unpacking linked them.

**Fix.** Unpacking is removed, and the cache's mount serves every snapshot. This bug alone had a small fix. But a copy that the user owns cannot have storage's owners, inode numbers, link counts or change times, and three more bugs came from its being a copy.
`--unpack` is still accepted, and says that it does nothing.

The cost was not measured again. Earlier figures for the full stack on 16 machines are 34.1 s unpacked, against 61.9 to 85.3 s through the mount in a first launch and 35.9 to 40.8 s in a later one. By default that stack was too large to be unpacked there.
The fault scenarios `unpacked-*` are now `saved-*`, with the same faults, timing and workload, and the checker no longer excuses any inode number. Tests of the choice to unpack, and of its memory, went with it.

**Test.** `TestSavedFilesKeepTheirOwnBytesAndOwnersWhateverUnpackSays`, seen to fail without the fix.
