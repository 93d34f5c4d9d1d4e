# A Btrfs snapshot that was made after the start passed for old

Case: `truth-btrfs-snapshot-after-start`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** A subvolume was replaced by a snapshot of another version, whose bytes were served.

**Cause.** A snapshot's top keeps its source's times, and an old change time was enough.

**Fix.** A subvolume that the launch has not pinned needs an unchanged parent. So one that is first used after its parent has gained a name gives `ESTALE`.

**Test.** `TestSubvolumeWithOldStampsNeedsAnUnchangedParent`, seen to fail without the fix.
