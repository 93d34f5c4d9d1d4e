# A link from `site-packages` to the job's own output, directly in a sticky directory, fails the job

Case: `proof4-link-to-scratch-fails-job`. Section: 9. Status: open.

**Found by** an independent tester (a model) of the fixes of the proof and of recovery.

**How it showed.** A job made `/scratch/mine`, and then got `EROFS` through a package's link to it. With a file there that it had appended to, it was killed.

**Cause.** It is the cost of [a fix](core4-changed-link-target-served-live.md). A target that has changed has no attributes in the snapshot, so nothing says whose it is, and in a sticky directory it may be anybody's.

**Fix.** None. To take it for the user's own would again run another's new code with no error, which is worse. To ask storage for its owner would have every node do so.
