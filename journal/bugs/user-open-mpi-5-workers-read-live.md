# Under Open MPI 5, the workers of `MPI_Comm_spawn` read live storage for a directory in place, while their driver reads the cache
Case: `user-open-mpi-5-workers-read-live`. Group: `past-the-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The driver read the old input, and its spawned worker the new.

**Cause.** Only Open MPI 4's fork agent was set.

**Fix.** `PRTE_MCA_odls_base_exec_agent` is set too.

**Test.** `TestWorkersOfOpenMPI4And5AreWrapped` failed without the fix. Only the case runs a real Open MPI 5. The case is right 5 of 5.
