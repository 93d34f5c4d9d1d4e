# A worker that `ssh -tt` had started read a second view after `stop`
Case: `handover-ssh-tty-worker-sees-two-views`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** One process read `old` and then `new` from the same path, and the job completed.

**Cause.** Whatever led a terminal's session was taken for an idle login.

**Fix.** Only a shell that was given nothing to run is taken for one. [A program that is typed into it](handover-worker-typed-in-login-sees-two-views.md) is still missed.

**Cost.** `ssh -t NODE top` now keeps a launch's view, as any `ssh` command does.

**Test.** `TestACommandWithATerminalIsWorkAndALoginIsNot`. The case was right 5 times of 5.
