# What does each node still ask storage for itself?

Only the root node reads files, yet in real jobs every other node made a few operations of its own. At 9,600 nodes and 2,000 operations a second, **each one costs 4.8 s**.

The counts are from `testbed/slurm/cluster` with four nodes and Slurm 24.11, as an ordinary user. The layout is that of `e2e/testdata/large/centre.sh`: home, treecache itself, a working directory three deep, modules and
a conda environment are all on mock storage. A build of it that logged each name gave the paths. Each cell is one run, and the range over the three other nodes. The machine was busy,
and a client asks again after 3 s, so a slow run counts more. "Before" is fc9bc01e. The rest is the commit that added this entry.

## Each remedy alone

| `torchrun`, 8 ranks with DDP and Adam | no installation | site installation | predicted |
|---|---|---|---|
| no flag | 47 to 53 | 47 to 51 | 8 |
| `--software .` | 15 to 17 | 12 | 3 |
| `srun --chdir {treecache}$PWD` | 12 to 13 | 9 to 10 | 5 |
| both, before | 0 | 3 | |
| **both** | **0** | **0** | 0 |

With no flag the paths were the working directory and the script's modules, `~/.local/lib`, and the environment's `ssl/openssl.cnf`. With `--software .` the working directory was left, in which the job also looked for `_ops.py` and `_classes.py`.

| a C program on Open MPI 4.1, from Lmod | `srun` | `mpirun` | `srun`, installation | `mpirun`, installation |
|---|---|---|---|---|
| no cache | 296 to 338 | 226 to 231 | 299 to 346 | 226 to 227 |
| `--software /sw`; predicted 6 | 6 to 7 | 6 | 6 to 7 | 6 |
| and the working directory under the prefix | 3 to 4 | 3 | 3 to 4 | 3 |
| or `HOME` under the prefix | 3 | 3 | 3 | 3 |
| all three, before | 0 | 3 | 3 to 6 | 3 |
| **all three** | **0** | **0** | **0** | **0** |
| the same, but naming two modules and not `/sw` | 2 to 3 | 2 to 3 | 2 | 5 to 6 |

The six are three for the working directory, the home directory, `.openmpi` and `.pmix`. A bare `srun /bin/true` costs 11 there, since the loader searches `LD_LIBRARY_PATH`.

## What treecache itself caused

| cause | change | gain alone |
|---|---|---|
| The installation's `TaskProlog` is a shell script, and a shell looks up `$PWD` as it starts. | `run` withholds `PWD` when its wrapper is going to set it | 3 to 0 |
| With `-wdir` under the prefix, `mpirun`'s own `srun` still started the daemons in the real directory. | they start in `/`. Under `ssh` they never had that directory either | 3 to 0 |
| If one host was 2 s late, no daemon of `mpirun` was wrapped, since Open MPI cannot take the shell that waits for a late host. The new tests met that on busy cores. | `run` waits up to 25 s for late hosts, as it does for a script. MPI's ranks would wait for them anyway. A host that has failed still has this effect | 164 to 241 become 0 |

The program, its steps, and the guard of a mount point in place cost other nodes nothing. With the launch memory on a `bindfs` of each node's own, which logged its requests, two nodes made none, in a first launch and in a second.
The last node, which writes it, made 38,000 in the first. That does not grow with the job.

Two costs stay. A bind below a mount point must be looked up once on each node, and **that includes every snapshot**. Only putting the whole mount in place avoids it, which a job that writes there cannot do.
And the `TaskProlog`'s shell searches `LD_LIBRARY_PATH`, which was 8 operations where `/sw` had no bind mount. The static program as the prolog would not. But every task of the centre would then
start a Go program with the user's limits and `GO*` variables, and fail if that did.

## What failed, or was turned down

| idea | verdict |
|---|---|
| `srun env HOME=… solve`, my first recipe | 7 operations, and 13 with `torchrun`: each node searched `PATH` for `env`. `mpirun`'s daemons also kept the old `HOME`. So `env` goes before the launcher, and the advice gives wrappers their full paths |
| `--in-place` for `/home` and `/projects` too | 3 stay without an installation, since Slurm enters the directory outside the namespace |
| `env -C {treecache}$PWD srun` | an installation refuses it, since Slurm cannot enter the cache |
| `cd /` before the launch | 0, but no relative path works |
| `HOME=/tmp` | not run. The user's settings would silently stop applying, and anyone could put others there |
| doing all this with no flag | not built. It would rewrite the user's variables, and refuse output to relative paths |

The test's training script at first aborted at its exit in 3 of 12 runs. It did so in 5 of 24 with no cache too, so it now leaves by `os._exit`.

## The estimate

It counts the distinct names on the way to paths that the command and the layout make certain. It was exact for MPI, also with a wrapper on `PATH` (12), and two to six times too low for PyTorch.
A factor would fit only this script, as [an earlier estimate](only-the-program.md) showed. So the message says "at least", and that uncached software can need thousands more. It uses 2,000 operations a second and says so, since a launch cannot measure storage's capacity beforehand. Under one second it says nothing.

A step on a running cache is told only of its working directory. So is an `srun` with no treecache command, by the `SrunProlog`, and only if it names `/treecache`, so that the centre's other jobs hear nothing.
