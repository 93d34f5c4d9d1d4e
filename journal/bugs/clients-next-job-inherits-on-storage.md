# A job that a step submits after a `pip install` never caches that environment, though its launch says "cached"
Case: `clients-next-job-inherits-on-storage`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: too many fetches
- Promise: L28, L3 and B2: a job submitted by plain `sbatch` does not share the cache's state, and its own launch caches the program's environment.
- Trigger: plain use: `treecache start`, a package is installed, and a later step submits the next job of a chain.
- Shows: the next job prints `cached: "/shared/fs/env"`, and every rank on every node loads the environment from storage. Only the end report says that the cache did not serve the job. Each further job of the chain inherits the variable too. 3 of 3 (Slurm 24.11 and 22.05); right if the package is installed before `start`.
- Cause: launch/shim.go:leaveJob's list `ours` lacks rank.OnStorageVariable, and supervisor/rank/relocate.go trusts whatever `TREECACHE_ON_STORAGE` the rank has inherited.
- A fix to try: have `treecache exec` always set that variable from its flag, even to nothing.
