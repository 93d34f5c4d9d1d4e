# `treecache submit` exited with no message if `scontrol` or `qstat` failed
Case: `submit-hides-schedulers-error`. Group: `submit`. Status: fixed.

**Found by** a developer (a model), in a test whose mock was not on `PATH`.

**How it showed.** It exited 1, and printed nothing.

**Cause.** The error passed for that of the user's own command, whose status is passed on in silence.

**Fix.** The failure of a question to the scheduler is kept as text.

**Test.** `TestAFailedQuestionDoesNotPassForTheUsersCommand`.
