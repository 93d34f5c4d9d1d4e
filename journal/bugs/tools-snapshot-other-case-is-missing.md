# From a snapshot of storage that ignores case, a name in another case was "not found"
Case: `tools-snapshot-other-case-is-missing`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The manifest was searched for the exact name.

**Fix.** A save tries one name in another case, and marks the header. The mark holds for the file system of the tree's top, and for ASCII letters.

**Cost.** One operation for each save. Earlier snapshots must be saved again.

**Test.** `TestANameInAnotherCaseIsFoundOnlyIfStorageIgnoredCase` uses what the fix added, so it was not run on the old code. The case is right in 5 of 5 runs.
