# Saving again made a half-written file pass for settled

Case: `operator2-resave-launders-unsettled`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A stack was saved while a file was being filled through a mapping, and again 45 s after. The centre's snapshot served the draft to every user.

**Cause.** The second save took the content over by its stamps, and then vouched for it by its own, later instant.

**Fix.** Content is taken over, and `diff` trusts it, only if the file had been at rest for 40 s at the earlier save. The header now has the instant by storage's clock, which that is judged by.
Earlier releases' snapshots have none and may hold such files. They still open, but the next save reads everything, and a centre's is ignored with a notice until then.
A job that falls back from a snapshot to storage does not ask for the 40 s: most users save at once, and would get `EIO`.

**Test.** `TestAFileThatHadNotSettledAtTheLastSaveIsReadAgain`, seen to fail without the fix. `TestNothingIsTakenOverFromASnapshotOfAnEarlierRelease` is for the upgrade. Four older tests saved files that they had just written, and now age them first.
