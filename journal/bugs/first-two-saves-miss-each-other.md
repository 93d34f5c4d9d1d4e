# A slow first save undid a later one
Case: `first-two-saves-miss-each-other`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Jobs ran old code again.

**Cause.** The machine remembered FILE as missing, and renamed over it.

**Fix.** A FILE that seems absent is made by `symlink`, which replaces nothing.

**Cost.** None.

**Test.** It has no test in the project yet. The case was right in its one run. The five runs that confirm a fix are still to do.
