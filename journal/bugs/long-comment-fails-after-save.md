# A job with a long comment was refused only after the whole save
Case: `long-comment-fails-after-save`. Group: `submit`. Status: refused.

**Found by** a reviewer (a model), who held the code against Slurm's source.

**How it showed.** By reading. Both releases of Slurm in the tests refuse a comment of 1,025 bytes.

**Cause.** The mark adds over 100 bytes, and the first trial is made without it.

**Fix.** The submission is refused before the save, and says by how much to shorten the comment.

**Test.** `TestSbatchsTrialSeesEveryScriptAndSpoilsNone`.
