# Ctrl-C while `run` cleans up is lost, and the script goes on

Case: `launch2-ctrl-c-in-cleanup-is-lost`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The script ran its next line, and exited 0.

**Cause.** `run` caught the signal, and then ended as its command had. A shell goes on unless its child dies of SIGINT.

**Fix.** A witness stands by during the clean-up. If that is sent SIGINT, `run` finishes and dies of it.

**Test.** `TestCtrlCWhileRunCleansUpEndsItAsInterrupted`, seen to fail.

**Tried and wrong.** A channel of signals was dropped on paper. On a busy machine it can deliver, after the command has ended, the very Ctrl-C that the command caught.
