# While someone ran `ssh -t NODE top`, a job's second stage read the first stage's input
Case: `handover-watcher-keeps-old-view`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The first launch's view stayed, and the job completed. It was in no release.

**Cause.** The first fix of [handover-ssh-tty-worker-sees-two-views](handover-ssh-tty-worker-sees-two-views.md) counted any command that led a terminal.

**Fix.** That was undone.

**Test.** `TestWhoeverWatchesFromATerminalIsNoWork`. The case was right 5 times of 5.
