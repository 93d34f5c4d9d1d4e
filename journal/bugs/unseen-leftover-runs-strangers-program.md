# A rank's leftover child ran another user's programs from the removed prefix
Case: `unseen-leftover-runs-strangers-program`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The child had set its process title.

**Cause.** The name was kept only while `/proc/PID/environ` showed a user of it, and a title overwrites that.

**Fix.** That guess is deleted. See [the rule](saved-prefix-path-runs-strangers-program.md).

**Cost.** None of its own.

**Test.** `TestAnotherUserCanNeitherMakeASavedPathNorStopALaunch`. The case's script looks only for `treecache-*`, and so does not try the new directory; the test does. Each failed without the fix.

**Runs.** The case is right 5 of 5.
