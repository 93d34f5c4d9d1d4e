# `ssh` to a node that was ending another job could find files missing under `/treecache`

Case: `ssh-meets-ending-job`. Group: `site-gaps`. Status: fixed.

**Found by** a developer (a model), in tests that failed by chance.

**How it showed.** It was seen three times under heavy load. A command on a node outside its own job found no file, and exited 0.

**Cause.** It met the mounts of the user's earlier job as they left, as in [`ssh-command-meets-job-end`](ssh-command-meets-job-end.md). The gap lasted until the view's service had run, so load made it longer. This is inferred: the three runs were not kept.

**Fix.** The same.

**Test.** `TestACommandThatCameBySSHMissesNoFileAsAJobEnds`, whose command comes from outside the job.

**Left.** Another user is kept out for as long as a job has the node: see [`centre-other-jobs-mount`](centre-other-jobs-mount.md).
