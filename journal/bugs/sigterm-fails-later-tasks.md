# After SIGTERM to a PBS job, each task on another node waited 30 s and failed

Case: `sigterm-fails-later-tasks`. Status: fixed.

**Found by** an independent tester (a model) of the fixes for a job's end.

**How it showed.** The script trapped the signal. A later task read its file rightly, and exited 1.

**Cause.** Since 766fa843 a run needs the launcher's word, and the signal had ended the `ssh` that brings it.

**Fix.** `ssh` runs in a session of its own. An `ssh` that drops for another reason is still not replaced, so runs on that host fail: that is open, as `dropped-ssh-fails-later-tasks`.

**Test.** `TestAWarningToAWholeJobEndsNoSSH`.
