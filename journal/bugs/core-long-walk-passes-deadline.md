# On slow storage, one `execve` of a script, or one `open` of a path with `..`, passed the deadline
Case: `core-long-walk-passes-deadline`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The calls took 31 to 36 s.

**Cause.** The clock began again where the walk turned back, or went to the interpreter.

**Fix.** A thread's slow requests belong to one call while `/proc` shows the same system call and whole path. That replaces the special rule for `link` and `rename`.

**Test.** `TestAPathThatTurnsBackKeepsItsDeadline`. The control of `TestBothPathsOfALinkShareADeadline` is now another call with the same path. The case is right 5 of 5.

**Cost.** Each lookup that takes over 250 ms reads its caller's path.
