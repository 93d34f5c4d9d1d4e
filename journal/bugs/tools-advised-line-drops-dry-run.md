# An advised line lost the program's own `--dry-run`
Case: `tools-advised-line-drops-dry-run`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The pasted line really removed results.

**Cause.** All words before `--` passed for treecache's flags.

**Fix.** The split is where the flag parser found the command.

**Cost.** None.

**Test.** `TestAnAdvisedLineKeepsTheUsersOwnFlags` fails at 3cbe8d6. The case is right in 5 of 5 runs.
