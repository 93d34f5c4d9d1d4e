# Some signals are not as they would be with no cache
Case: `signals-that-go-keeps`. Section: 7. Status: open.

**Found by** the developer (a model), while fixing the launcher's signals.

**How it showed.** After `trap '' USR1`, the command of `run` or `exec` has the default action for it. Only HUP, INT, TSTP, TTIN, TTOU and RTMIN stay ignored. And RTMIN, PIPE, XFSZ, PROF and the signals of job control do not reach the command if they are sent to `run`'s process alone.

**Cause.** Go's runtime replaces the other actions before any of the program's code runs, and has no call that gives the old ones. It cannot catch RTMIN or PROF. `run`'s own writes raise PIPE and XFSZ.

**Fix.** None. It would take a starter in C, and so cgo or a second program.
It is no silent failure: after `trap '' USR1`, that signal kills the command, and `run` dies of it too. `env --ignore-signal` before the program avoids it.

**Test.** Its case, which is expected to fail.

**Tried and wrong.** The runtime keeps the old actions in a table, but the linker refuses a reference to it. The parent's ignored signals are not the child's, since shells change them in between.

A trial with Go 1.26 and USR1 ignored: `signal.Ignored` says false, and `signal.Reset` does not bring the old action back.
The parent's mask was right after `trap '' USR1; PROGRAM`. It was wrong after `exec`, behind `env --ignore-signal`, and in a subshell that had reset the signal, where the command would have ignored one that it should get.

**At a centre.** It shows under `run`, and not in a script that names the prefix itself.
