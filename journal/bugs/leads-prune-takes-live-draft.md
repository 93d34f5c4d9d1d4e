# `prune` deleted the draft of a save that was still listing
Case: `leads-prune-takes-live-draft`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of leads that other testers had left.

**How it showed.** The save read the whole tree, and then failed.

**Cause.** A draft that was not written for an hour counted as abandoned.

**Fix.** A save locks its draft, and touches it every minute, and `prune` needs both signs to be gone. A save that is suspended for over an hour, on another machine and on storage with no shared locks, can still lose its draft, and then fails.

**Test.** `TestPruneRemovesOnlyWhatNobodyNeeds`, `TestADraftThatIsNotWrittenStillLooksFresh`, seen to fail without the fix.
