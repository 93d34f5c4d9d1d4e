# While an unused file system on `PATH` is down, the root never hands over or hedges, so its own bad mount gives EIO on every node
Case: `review-dead-unused-mount-stops-handover`. Group: `bad-root`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With a dead mount on `PATH`, a root whose real storage hung stayed the root.

**Cause.** One loop checked all mounts, and waited for the dead one without end.

**Fix.** Each mount's race runs by itself, and holds up only that mount's hedges.

**Test.** `TestAMountThatNeverAnswersHoldsUpNoOthersRace`, which covers the new type alone. The case is right in 5 of 5 runs, with data after about 3 s.
