# A worker that is typed into an `ssh` login can read a second view after `stop`
Case: `handover-worker-typed-in-login-sees-two-views`. Group: `later`. Status: limit.

**Found by** the developer (a model) who fixed [handover-ssh-tty-worker-sees-two-views](handover-ssh-tty-worker-sees-two-views.md).

**How it shows.** The worker has its `/treecache` path only in its code, and has no file open there as the launch ends. It reads `old` and then `new`, and the job completes. By the code, it is the same for `ssh -t NODE COMMAND` from outside the job, and for `RequestTTY=force`.

**Cause.** What runs in a terminal counts only if it holds or names the view, or if the job's own `ssh -tt` has started it.

**Why it stays.** At the launch's end, nothing in `/proc` tells that worker from `top`. Counting such commands was tried, and [let anyone who watches a job keep the old view](handover-watcher-keeps-old-view.md), which is the likelier harm.

**A second attempt** was to record who has used the view, by `fanotify` on its mount. Root may not mark that mount (`EACCES`), so it took a process of the user's with `CAP_SYS_ADMIN`.
That saw a `cat` but no `stat`, so a worker that only tests for files would still see two views. It would also add an event to each open of every rank. It was not built further.

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
