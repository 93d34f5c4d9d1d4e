# MPI-IO cannot make its side files beside input

Case: `mpiio`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** A read with a shared file pointer failed on cached input.

**Cause.** Open MPI and ROMIO keep that pointer in a file that they make beside the input.

**Fix.** None is possible: promise 5 refuses that write.
