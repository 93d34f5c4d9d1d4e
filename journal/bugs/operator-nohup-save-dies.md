# A save under `nohup` was given up at logout
Case: `operator-nohup-save-dies`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A hang-up ended the save with "hangup signal received".

**Cause.** Every command asked for SIGHUP, which undoes ignoring it.

**Fix.** A command that starts with SIGHUP ignored leaves it so.

**Test.** `TestASaveUnderNohupOutlivesAHangUp`, seen to fail without the fix.
