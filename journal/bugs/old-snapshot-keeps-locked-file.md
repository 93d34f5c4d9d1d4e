# Saving again kept a half-written file from an earlier release's snapshot
Case: `old-snapshot-keeps-locked-file`. Group: `kept`. Status: fixed.

**Found by** a reviewer (a model) of the known issues.

**How it showed.** By reading. An earlier release saved files that a writer had locked, and ranks are granted a lock on any saved file.

**Cause.** A save tests the locks only of the files that it reads, and it does not read an unchanged one.

**Fix.** The header has a mark that says that all locks were tested. Without it, a save tests each file that it reuses, and writes a new version. That costs about three operations a file, once. A snapshot that is never saved again stays as it is.

**Test.** `TestASaveTestsTheLocksThatAnEarlierReleaseDidNot`.
