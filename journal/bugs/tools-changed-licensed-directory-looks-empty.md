# From a shared snapshot, a changed directory that an ACL opens gave `EACCES`, so the job found no input and exited 0
Case: `tools-changed-licensed-directory-looks-empty`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** A lookup fell back on the saved attributes, which have no ACL's rights. The kernel denied by the mode, so no call met the `ESTALE`.

**Fix.** The saved attributes gain the rights that storage now grants.

**Cost.** None.

**Test.** `TestAChangeToWhatOnlyAnACLOpensFailsTheJobUntilTheNextSave` covers it, but on the old code it fails only in its last step, which is another bug's. The case is right in 5 of 5 runs.
