# A look for `.ckpt` in a listed directory that had gained a file gave `ESTALE`

Case: `launch3-hidden-name-fails-job`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A good job failed.

**Cause.** Listings do not rule such names out, and a changed directory could not prove the miss.

**Fix.** A name that neither the listing nor storage has is missing.

**Test.** `TestAHiddenNameIsMissingThoughItsListedDirectoryHasChanged`, seen to fail.

**Tried and wrong.** One fix had this, and the next lost it.
