# With a tree in place, `MPI_Comm_spawn` to a machine with no cache ran nothing, and `run` exited 0

Case: `launch4-spawn-beyond-hosts-runs-nothing`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** Open MPI said "The specified fork agent was not found", the worker never ran, and `mpirun` exited 0.

**Cause.** [The fork agent](clients4-workers-miss-in-place.md) was the launch's copy of the program, which only the cache's hosts have.

**Fix.** The agent begins with `/usr/bin/env`, so the worker fails there as a rank would, and the job with it. It costs each of `mpirun`'s processes one more `exec`.
Such a job used to run, with its worker on live storage; it now needs `--hosts`. With `=` in `--tmp-dir`, `env` is left out, and the bug remains.

**Test.** The last launch of `TestTheWorkersThatOpenMPISpawnsSeeATreeInPlace`, seen to fail.

**Tried and wrong.** `/usr/bin/nice -n 0` worked, and takes any path. But a system that has it elsewhere would run no rank, and exit 0.
To set no agent without `--hosts` was dropped unbuilt: workers on the same machine would read live storage again.
