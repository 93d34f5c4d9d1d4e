# `mpirun --hostfile ALL -H n1,n2` was refused though `--hosts` listed n1 and n2

Case: `mpirun-subset-of-hostfile-refused`. Status: fixed.

**Found by** an independent tester (a model), as a regression of dfbfdc6a.

**How it showed.** With a directory in place, the launch said that `mpirun` was given a third machine, which only the host file named.

**Cause.** The check joined `-H` and the host files, but in Open MPI `-H` picks from them.

**Fix.** If the line has `-H`, only that counts. So a host file of another program on the same line goes unchecked.

**Test.** `TestWhichOfMpirunsHostsAreKnownToLackTheCache`.
