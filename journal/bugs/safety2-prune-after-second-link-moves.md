# `prune` removed a version that a second link had just left
Case: `safety2-prune-after-second-link-moves`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the fixes for saving snapshots.

**How it showed.** `stable.snap` stayed on an old version for over `--older-than`, and was then moved. A running job got `EIO`.

**Cause.** The version was dated by when FILE left it.

**Fix.** A save or `prune` that sees a second link withdraws that version's note. One with no note is dated by the last change in FILE's directory, which covers a link that was removed, and `prune` then notes it. A link that both comes and goes between two such commands leaves no trace.

**Test.** `TestAVersionIsInUseUntilItsLastLinkGoes`, seen to fail without the fix.

**Tried and wrong.** Dating all versions by the newest link was dropped on paper: a link that moves every week would stop all pruning.
