# SIGKILL to `run` reaches the command as SIGTERM, so one that catches that runs on

Case: `launch2-killed-run-leaves-command`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A step that a driver had killed later overwrote the result of its retry.

**Cause.** The command's parent-death signal was SIGTERM.

**Fix.** It is SIGKILL, which is what the command would have had with no cache.

**Test.** `TestACommandEndsWithARunThatIsKilled`. It used to ask for that very SIGTERM, and its command now ignores it.

**Tried and wrong.** Nothing else was tried.
