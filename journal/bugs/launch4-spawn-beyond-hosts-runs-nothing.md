# With a tree in place, `MPI_Comm_spawn` to a machine with no cache runs nothing, and `run` exits 0

Case: `launch4-spawn-beyond-hosts-runs-nothing`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** Open MPI said "The specified fork agent was not found", the worker never ran, and `mpirun` exited 0.

**Cause.** [The fork agent](clients4-workers-miss-in-place.md) was the launch's copy of the program, which only the cache's hosts have.

**Fix.** A cache on one machine names the installed program as the fork agent. On another machine that refuses the worker, and `mpirun` exits 1. To run, such a job needs `--hosts`. [Two forms are left](spawn-beyond-named-hosts.md).

**Test.** `TestASpawnBeyondTheOneMachineWithATreeInPlaceFailsTheJob`, seen to fail. It also checks that an idle machine with no cache stops nothing.

**Tried and wrong.** To begin the agent with `/usr/bin/env` made the job fail. But that is linked dynamically, and runs before every rank, outside the namespace. An independent tester (a model) showed that it ran a live
`LD_PRELOAD` library in a snapshot's job, and searched storage once for each rank (`last4-fork-agent-loads-live-code`, `last4-fork-agent-searches-storage`). It was undone.
