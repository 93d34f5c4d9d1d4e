# `exec` and `status` joined another user's node
Case: `neighbours-exec-joins-strangers-node`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** Two users gave one `--dir`. The second's `node` refused it, but their rank was served by the first's, and exited 0.

**Cause.** Only the code that starts a node checked the owner.

**Fix.** `exec` and `status` use a node's directory only if it passes `owned.Private`. That holds for root, who must now ask for a job's status as its user.

**Test.** `TestNobodyJoinsAnotherUsersNode`, seen to fail without the fix.

**Tried and wrong.** Three tests of serving in place asked as root about a user's job. They now ask as that user.
