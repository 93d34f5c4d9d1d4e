# Unpacking let the user run what only its owner could
Case: `reports-unpack-grants-execute`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of faults that similar projects have reported.

**How it showed.** Another user's program of mode 0744 lay first on `PATH`. With no cache the next one ran, and unpacked it ran itself.

**Cause.** The copy kept each mode, but belonged to the user.

**Fix.** Unpacking is removed: see [operator-unpack-gives-other-files-bytes](operator-unpack-gives-other-files-bytes.md) for the reasons and the cost.

**Test.** `TestSavedFilesKeepTheirOwnBytesAndOwnersWhateverUnpackSays`, seen to fail without the fix. It checks that the file is not the user's.
