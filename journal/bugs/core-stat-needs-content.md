# `ls -l` gave `EIO` for a small file whose content was offline
Case: `core-stat-needs-content`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** A lookup waited for the entry, which brings a small file's content.

**Fix.** After half of the deadline, the lookup of a listed file also asks for attributes alone, and takes whichever comes first.

**Test.** `TestAFileWhoseContentIsLateStillHasAttributes`, which was not run without the fix. The case was right in 5 of 5 runs.

**Cost.** Such a `stat` still takes over 12 s. Storage that is that late gets one more lookup for each file that ranks wait for.
