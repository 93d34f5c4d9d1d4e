# No job could start from a snapshot saved by way of `/treecache`
Case: `tools-save-by-site-prefix-unusable`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The save was confirmed, and every job failed.

**Cause.** The header held the view's path.

**Fix.** A save takes the prefix off both paths. An earlier such snapshot must be saved again.

**Cost.** None.

**Test.** It has no test in the project yet. The case was right in its one run. The five runs that confirm a fix are still to do.
