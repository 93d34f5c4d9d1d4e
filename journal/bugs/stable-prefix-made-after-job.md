# Another user could make the stable prefix after a job
Case: none. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of an earlier build.

**How it showed.** A later job warned, took a temporary prefix, and read that user's file by a path that the first had saved.

**Cause.** The directory is removed at the job's end.

**Fix.** An agent that finds it owned by another user fails the job before any rank starts, and the docs no longer advise saving such paths. A program that follows a saved path with no cache is not protected.

**Test.** `TestNoRankStartsWhereAnotherUserHasMadeTheStablePrefix`, which came with the fix.
