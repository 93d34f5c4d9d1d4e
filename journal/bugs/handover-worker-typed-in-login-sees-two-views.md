# A worker that is typed into an `ssh` login can read a second view after `stop`
Case: `handover-worker-typed-in-login-sees-two-views`. Group: `later`. Status: open.

**Found by** the developer (a model) who fixed [handover-ssh-tty-worker-sees-two-views](handover-ssh-tty-worker-sees-two-views.md).

**How it shows.** The worker has its `/treecache` path only in its code, and has no file open there as the launch ends. It reads `old` and then `new`, and the job completes. 1 run of 1; with `ssh -T` it was right.

**Cause.** What runs in a login counts only if it holds or names the view.

**Fix.** None. Nothing tells that worker from `top`. To count both would let anyone who watches a job keep the old view for its next stage, and keep a directory in place read-only, which is the likelier harm.
