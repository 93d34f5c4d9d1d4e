# Running real software

All figures are from a 32-core machine that other work kept at a load of 70 to 115.

## What the comparison found

Eight programs, eight ways (root or not, live or saved, prefix or in place), each against plain disk. The
guess was that locks, `mmap` or inode numbers would differ somewhere. Nothing did, from the first run.
CPython's `test_import` was left out because it has a race of its own that showed on plain disk.

Equal results prove little by prefix, since a leak gives equal results too. So a second test counts: each
node but the root made 851 storage operations by prefix, and none in place.

conda-forge's Python ships without its test suite, so that part uses a copy of Debian's, which also serves as
the venv's base. R comes from conda-forge, since Debian's would run from `/usr` and read almost nothing
through the cache.

## Directories beside the script

A rank wrote a file into `mods/`, beside its script, and an unchanged `mods/w.py` could then not be imported:
only the script's own directory had been listed. An editor's swap file would do the same.

| option | cost | outcome |
|---|---|---|
| pin each subdirectory | about 4 operations each, before any rank starts | not built: every launch would wait for it |
| list below every pin | up to 32 directories for each entry of `PATH` and the like | not built: mostly never read |
| list below the working directory and the script's, while storage is idle | at most 64 directories | kept |

It is a race that a rank which writes in its first milliseconds can win: 3 runs in 30 did.

## Refusing node-local paths

A job on several machines that named a directory on one machine's disk started well, and then gave its
ranks errors. Each node could check, which is exact but says the same thing thousands of times, after the
launch. The planner checks instead. It is wrong on a head node that exports its own disk, so the message
names that case.

## Two test runs that hung

The earlier suspects were reads under `/proc`. Another cause reproduces. The tests serve the stand-in's
mounts in their own process, and go-fuse opens a probe file on each new mount. A child forked in that moment
inherits the file and flushes it before `exec`. The forking thread cannot be stopped until then, so a garbage
collection waits for it, and the flush is never served. A loop of mounts, forks and collections hung after
1,293 mounts, with the child in `fuse_flush`. With a lock between mounting and forking it made 2,294 and ended.
Whether the two original hangs were this one is not known.
