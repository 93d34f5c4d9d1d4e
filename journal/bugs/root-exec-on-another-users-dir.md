# Root's `exec --dir` entered another user's node
Case: none. Section: 1. Status: fixed.

**Found by** a model, by reading the code.

**How it showed.** Root's command was started as a rank of an ordinary user's node, whose owner controls the links that `exec` follows.

**Cause.** As in `neighbours-exec-joins-strangers-node`.

**Fix.** The same check, which makes no exception for root.

**Test.** `TestNobodyJoinsAnotherUsersNode`, seen to fail without the fix.
