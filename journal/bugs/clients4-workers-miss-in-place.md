# Workers that a rank launched read live storage for a tree in place

Case: `clients4-workers-miss-in-place`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Under `--in-place` a driver read the old bytes. Its workers, by `srun` or `MPI_Comm_spawn`, read the new ones and wrote there, and the job exited 0.

**Cause.** Nothing wrapped them, so they started outside the node's namespace.

**Fix.** With a tree in place under Slurm, each host has a shim for `srun`, which ranks get on `PATH`. And `mpirun` is given the wrapper as Open MPI's fork agent.
It costs `mpirun`'s ranks a second pass through the wrapper. A rank's `srun` line that cannot be wrapped is now refused under `--in-place`, as a script's is.
The fork agent is not set if a host lacks its cache, and was tried only with Open MPI 4. Workers by `ssh`, by another MPI's spawn, or [past the shims](clients4-script-path-passes-shim.md) still read storage.

**Test.** `TestTheStepsThatARankLaunchesSeeATreeInPlace` and `TestTheWorkersThatOpenMPISpawnsSeeATreeInPlace`, seen to fail.

**Tried and wrong.** A shim for `mpirun` on ranks' `PATH` was dropped unbuilt: build tools find the rest of MPI [from that path](shim-hides-real-launcher.md).
