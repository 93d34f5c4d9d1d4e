# On a line with several programs, the second one's environment is read from storage by every node, and the report says that the cache served the job
Case: `clients-second-program-left-uncached`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: too many fetches
- Promise: L3 and L20 (each program is wrapped, and its environment cached); L9, "Each launch lists the software that it leaves uncached"; O3; B2.
- Trigger: plain use: `mpirun -n 1 learner/bin/python ... : -n N actor/bin/python ...`. By the code, `srun a : b` is the same.
- Shows: all actors run from storage. There is no "left on storage" line, and the report says that the cache was used. 3 of 3 (Slurm 24.11 and 22.05). With the actors first, they are cached.
- Cause: cmd/treecache/software.go:searchFor gives software.Find only the words from `line.Split()`, so only `Programs[0]` is inspected.
- A fix to try: search for each program of the line.
