# A file that was being overwritten was saved as empty
Case: none. Section: 13. Status: fixed.

**Found by** an independent tester (a model) as a suspicion, which a trial confirmed.

**How it showed.** On bindfs, a file of 900 MB was truncated and rewritten as a save began, with `--clock-skew 1ms`. Three saves of three held it as empty, and exited 0.

**Cause.** A save reads through the same proof as a job, which [took two agreeing stats for the size](truth-overwrite-served-empty.md).

**Fix.** That fix covers saves. In the same trial all three then failed with "changed while the tree was being read".

**Test.** `TestFileThatIsBeingTruncatedIsNotServedShort`, on the reader that saves use.
