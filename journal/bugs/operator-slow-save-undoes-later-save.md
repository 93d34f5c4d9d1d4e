# A slow save undid a later one that was already confirmed
Case: `operator-slow-save-undoes-later-save`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two saves overlapped. The first ended last, and jobs ran the old code again.

**Cause.** Publishing replaced the link with no lock, and no look at where it led.

**Fix.** A save makes the link that it will rename, removes those of all other saves, and only then looks at the present version. If its link is still there to rename, nobody has published since the look. That needs no lock from storage, and a killed save blocks nobody.
A save that finds a later instant there leaves it. It exits 0 and says so if that is of the same directory and for the same readers, so that array tasks can all save, and fails otherwise. The version that was there at its start always counts as earlier, so a fast clock cannot block saves. Nothing after the rename can fail a save.
On FUSE storage that remembers a missing name, the very first two saves from different machines can still miss each other for that long.

**Test.** `TestASlowSaveDoesNotUndoALaterOne`, `TestOfSavesThatEndTogetherTheLatestStays`, `TestASaveThatWasKilledAtItsLastStepHoldsNobodyUp`, seen to fail without the fix.

**Tried and wrong.** At first every save took its turn at once. Four saves on two NFS clients then lost about 20 turns to each other, so a save now waits up to 10 s for one that it sees publishing. `flock` was rejected since it may be local to a machine, and a lock directory since a killed save leaves it behind.
