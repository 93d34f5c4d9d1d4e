# When a node's ranks are killed, one can go on for a moment after its child

Case: `parent-outlives-killed-child`. Section: 12. Status: fixed.

**Found by** `TestNoRankRunsAnotherProgramWhicheverOfItsNodesProcessesAreLost`, once, on a busy machine.

**How it showed.** A node was ended under a shell and its child. The child was killed, and the shell ran its next command and exited 0. The node itself exited 1.

**Cause.** Processes were killed in the order in which the looks at them ended. A child comes first if the look at its parent is slow, or if process IDs have wrapped.

**Fix.** A process is killed only once its parent has been dealt with, or after half a second, since that look may be blocked.

**Test.** `TestAParentIsKilledBeforeItsChildThoughTheLookAtItIsSlower`, seen to fail.

**Tried and wrong.** Only on paper: to stop them all first would leave them stopped if the killer died.
