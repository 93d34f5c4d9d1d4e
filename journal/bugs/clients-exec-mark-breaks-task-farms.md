# {treecache-exec} no longer works under xargs -I% or -I@, or through two shells as in `parallel ssh`
Case: `clients-exec-mark-breaks-task-farms`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).


**How it showed.** "Bad substitution", a syntax error, or with `-I@` a task that never ended. 3cbe8d6 was right.

**Cause.** Since the fix of [`lost-host-step-runs-strangers-program`](lost-host-step-runs-strangers-program.md) the mark is a shell script. `xargs` wrote over its `%` and `@`, and its quotes lasted through one shell.

**Fix.** The script travels as octal escapes, but for small letters, digits and spaces. It is quoted for up to three shells.

**Not taken.** Plain words by the path in the user's base would drop the check of the owner, and `ps` shows that path to other users.

**Cost.** One more fork for each such rank, and a longer word in `ps`. A fourth shell still fails, and so does a placeholder such as `-Ii` that matches small letters. Neither was run.

**Test.** `TestTheMarksWordsSurviveATaskFarm` failed without the fix. The case is right 5 of 5. In an earlier five, one run failed because a node could not start, when the test machine had run out of process IDs. GNU parallel itself was not run.
