# A file that was being cut to half its size was served at the new size
Case: `partial-truncation-served`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Only a file with over four times the blocks that it needs was waited for, to allow for replicas.

**Fix.** Any file with 4 MiB to spare is waited for. One that proves to be at rest shows how much that mount's files may take, up to the old four times.

**Test.** `TestAFileThatIsBeingCutInHalfIsNotServedShort`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Cost.** On replicated storage a root's first large files wait 0.1 to 8 s. After a file with room set aside, a cut within its ratio is missed as before. So is [one that frees under 4 MiB](small-cut-gives-new-size.md).
