# Only the program gains the prefix

## The problem

[Freezing only what is installed](installed-only.md) rewrote every path into installed software, and [searched scripts for words](ordinary-jobs.md) to tell when that was unsafe.
With no flag and exit 0, these still differed from a plain job. Each is now a job in `e2e/testdata/parity/jobs`, compared with the same job on plain storage.

| job | got | test |
|---|---|---|
| the user's own modulefile names their source and data | steps resumed as `1 1 1` | `own_module` |
| `module purge`, two scripts down | the module's package | `purge` |
| `make` with `-rpath $DEP_DIR/lib`, and a link to it | paths that end with the job | `link` |
| a library on `LD_LIBRARY_PATH`, needed also by its absolute path | loaded twice | `twice` |
| `pip install` between two steps | the old version | `install_between` |

The search also failed the other way: `--mode eval` left a whole environment on storage.

## The choice

| option | verdict |
|---|---|
| more words, and deeper reading | no end: what a grandchild does cannot be read from the launch |
| everything in place | exact, but a user namespace drops files' groups, which no user should get unasked |
| **with no flag, change one word of the command** | Python finds all else from its own path. Modules need a flag |

A `#!` line counts as the command. The rank runs the interpreter from under the prefix itself, so `./train.py` with `#!/usr/bin/env python` is cached, and a console script needs no shell to start it.

## What a node that is not the root costs storage

Slurm nodes on one machine, each with its own stand-in client. Operations on the software's file system, from single runs of `e2e/readme_test.go`.

| line | root | each other node |
|---|---|---|
| `srun python train.py`: PyTorch, SciPy, pandas, scikit-learn | 12,512 | 3, for `openssl.cnf` |
| with `--software .` | 12,495 | 0 |
| `srun ./select_gpu true`, no cache, modules loaded | 15 | 12 |
| `srun --mpi=pmix ./select_gpu app`, no flag | 114 | 76 to 90 |
| with `--software /sw`, a mount point | 86 | 0 |
| the same with `mpirun`, whose daemons start as ranks do | 110 | 0 |

Three operations are 14 s of storage at 9,600 nodes, so `OPENSSL_CONF` is still set, but only once a flag has allowed variables to change.
Children inherit it, which could change another OpenSSL's policy. `PYTHONUSERBASE` is set on the same terms.
`PIP_USER=0` is set even with no flag, since pip would otherwise take the read-only environment as a reason to install in `~/.local`.

## Which named trees go in place

| question | chosen | why not the other |
|---|---|---|
| how to know that binaries name a tree | read the headers of all of them, until one does | two samples in `bin` and `lib` missed other layouts. "Any tree with a library" needs no reading, but gives a namespace to trees that the prefix serves well |
| a tree too large for that | in place | by the prefix, a library could load twice |
| after `start`, when the program is unknown | in place | each rank could decide whether to enter the namespace, but the guard, unpacking and the killing of ranks all assume that all do |
| a tree both in place and by the prefix | only an environment's program | search paths with the prefix are what went wrong. The program's costs nothing, and spares storage the directories above the bind |
| an environment in `--software .`, behind a shell script | storage, with advice | that flag should bring no namespace |
| Open MPI by the prefix, with `OPAL_PREFIX` and the like | deleted: it goes in place when named | those misled every other MPI. The price is that a conda environment's Open MPI needs a second flag |

## Steps

The launch stamps the directories that installers change, by inode and change time, and each step asks storage for them again. Comparing with the snapshot's instant
would miss an environment that was replaced by a rename. The step tells its ranks by an argument, since `srun --export=NONE` would drop a variable.

## Advice

The estimate of what is left, 6 operations for each source file, said 12 and 258 for 3,622 and 5,700, and is deleted. A unit test applies each suggested line, and requires that it leaves nothing.
The report no longer says that it "served this job", which sampling cannot show.

## My wrong guesses

- That a venv with no `include-system-site-packages` line is isolated. Python's default is the opposite, and storage's counts showed the lookups in the home directory.
- That an installer never needs `PIP_USER=0`. With its environment in place it does, and the parity test found the package in `~/.local`.
