# An advised line lost the program's own `--dry-run`
Case: `tools-advised-line-drops-dry-run`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The pasted line really removed results.

**Cause.** All words before `--` passed for treecache's flags.

**Fix.** The split is where the flag parser found the command.

**Cost.** None.

**Test.** It has no test in the project yet. The case was right in its one run. The five runs that confirm a fix are still to do.
