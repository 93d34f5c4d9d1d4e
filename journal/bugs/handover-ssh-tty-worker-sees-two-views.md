# A worker that `ssh -tt` had started read a second view after `stop`
Case: `handover-ssh-tty-worker-sees-two-views`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** One process read `old` and then `new` from the same path, and the job completed.

**Cause.** Whatever leads a terminal's session is taken for a login.

**Fix.** The job's own `ssh -tt` counts for its command, as an `srun` counts for its step. A first fix counted the command itself, which [let a watcher keep the old view](handover-watcher-keeps-old-view.md). [A terminal that is opened in another way](handover-worker-typed-in-login-sees-two-views.md) is still missed.

**Cost.** A job's `ssh -tt` to a machine outside the job keeps the view too.

**Test.** `TestAScriptsSSHCountsForACommandThatItGivesATerminal`. The case was right 5 times of 5.
