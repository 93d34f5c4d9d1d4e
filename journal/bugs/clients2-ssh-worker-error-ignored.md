# The error of a worker that the job started by ssh did not fail the job
Case: `clients2-ssh-worker-error-ignored`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of clients and launchers.

**How it showed.** A job's script ran `ssh n1 "cat $TREECACHE_PREFIX/... | wc -l"` after an input had changed. It counted 200 of 300 lines, and `run` exited 0.

**Cause.** The front took a process for an outsider, whose errors do not count, if it had no variable of the job's, descended from no rank, and a rank ran on its node.
A child of `sshd` fits that.

**Fix.** There are no outsiders now: every reader's error fails the job, and only ranks are killed. It cost the exemption for the user's own shell.
A user who looks into a running job and gets `ESTALE` now fails it, unless that shell has `TREECACHE_PLAIN_ERRORS=1`.

**Test.** `TestAnErrorFailsTheJobThoughNothingMarksItsReaderAsARank`, seen to fail without the fix. It replaces `TestAShellOutsideTheJobFailsNothing`, which asserted the opposite.

**Tried and wrong.** I looked for a sign that proves a process to be the user's own shell. Both it and a worker have `SSH_CONNECTION`, and `ssh -t` gives a worker a terminal.
Each narrower rule left some launcher with a silent wrong result.
