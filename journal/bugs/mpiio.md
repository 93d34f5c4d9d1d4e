# MPI-IO cannot make its side files beside input

Case: `mpiio`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** A read with a shared file pointer failed on cached input.

**Cause.** Open MPI and ROMIO keep that pointer in a file that they make beside the input.

**Fix.** None is possible. A read that works as it does on storage needs that write, which promise 5 and rule 2 refuse. To keep the file in the mount would give each node a pointer of its own, and so wrong data.
