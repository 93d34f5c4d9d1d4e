# On storage that ignores case, a changed file was "not found" by its other spelling

Case: `launch3-other-case-changed-is-missing`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** `DATA.TXT` gave `ENOENT` once `data.txt` had been removed, or while it was being replaced, and the job exited 0.

**Cause.** [Two](other-case-is-missing.md) [fixes](steps3-other-case-output-fails-job.md) took a twin that was gone, or that differed a moment later, for proof that case matters.

**Fix.** Only a twin that has stayed in its place proves that. Otherwise the answer is `ESTALE`, also where case does matter.

**Test.** `TestANameWhoseTwinHasGoneIsNotTakenForMissing`, seen to fail.

**Tried and wrong.** Nothing else was tried.
