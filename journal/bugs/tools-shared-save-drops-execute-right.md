# A shared snapshot dropped a right to execute that an ACL gave, so the job ran the next program on `PATH`
Case: `tools-shared-save-drops-execute-right`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** A shared save cleared such rights, and checked only the right to read.

**Fix.** It refuses a program that an ACL lets more users run than its mode does. Keeping the ACL would need a new format.

**Cost.** Such a tree needs a `chmod +x`. Snapshots that were saved before still lack the right.

**Test.** `TestASharedSaveRefusesAProgramThatOnlyAnACLLetsRun` fails without the fix. The case is right in 5 of 5 runs.
