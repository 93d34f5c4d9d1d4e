# Do the manual's recipes work as written?

The manual had grown to 19,500 words, mostly of mechanism, and had no page that began from what a user wants to do. It now has
recipes and a table of errors. What a user cannot act on (thresholds, windows, budgets) is left to the code's comments and to this
journal, since that was also what went out of date fastest. edae2e4 has the long version.

## The check

Each recipe ran under `testbed/slurm/cluster` with three nodes, as an ordinary user, with the software on the stand-in. The environment was
conda-forge's Python 3.12 and NumPy. These are single runs from c5ddb34 to 0124523, and the counts are the end report's.

| recipe | outcome |
|---|---|
| conda, twice | by the prefix; 930 calls to storage, then 417 |
| `conda activate` inside a launch script | not cached, as the report said; cached with `--software` |
| a venv on it, with a `.pth` to a source tree | all three trees in place; 939 calls |
| Lmod, and a program whose RPATH leads to another package | both found, in place |
| input by `--path`, and by `--in-place` with `--preload` | the right sums |
| input read by its ordinary path | the report said "only a SMALL PART", and named the directory |
| an array of four tasks, after one launch | about 410 calls each |
| Apptainer 1.4.5, unprivileged: image and `--bind` by the prefix, and in place | both worked |
| a snapshot saved with `--group`, used by a second account on one node | worked; 111 calls |
| `start` and `stop`, a script that calls `srun`, `--hosts`, and `plan`, `node` and `exec` | worked |

A changed file, a write, a preload that cannot fit, a fourth pass over too much input, `srun treecache run`, an outdated snapshot and a reused job file each gave
the message that [the table of errors](../docs/errors.md) quotes. Its other rows were checked against the code only.
One `read` of 1 GiB, in a file that changed after its first MiB was fetched, returned that MiB, and the next gave `ESTALE`. The promises had denied such short counts.

Spack itself and a setuid Apptainer were not run, since neither Debian 12 nor conda-forge had them. The advice to add `--userns` to the latter follows from FUSE's rule that root cannot enter a user's mount.

## Reasons that the old manual gave, and that still hold

- The root reads nothing until the instant plus the clock skew. The instant is rounded up to a whole second on storage with whole-second stamps, such as Lustre's.
- A cache keeps about 60% of its size, since a quarter is for items in transit and room is given out in whole segments. Files of 520 to 700 KB take 1 MiB each.
- A node's processes outlast SIGTERM under `run`, so that ranks can save their work at the time limit.
- A prefix outlasts its node while a rank that began with it is running, so that a restart gives `ENOTCONN` and never `ENOENT`.
- A seeded tree has whole-second stamps, so `tcbench` plans each job at the point in a second that makes the wait its average.
- The `floor` of `import` counts three operations for each file that Python loads, so it is a low one.

## Scripts that the tests take from the page

The recipes above were tried by hand, or copied into tests, so nothing failed if a page drifted from them. `e2e/recipes_test.go` now cuts four scripts out of the README and the recipes, and submits them unchanged.
It makes the manual's paths exist, since a test that rewrites paths no longer runs what a reader copies. Each test failed when a flag, or `treecache run`, was taken from its page. Side by side they take about 8 s.

- Submitting the snapshot's recipe twice showed [a wrong answer](bugs/launch-gets-version-before-save.md) at once. A test that waits for clients' caches to lapse before it launches cannot see it.
- Dask's scheduler and client run through the cache too, by `start` and `stop`. Wrapping only the workers is shorter, but [an uncached Python beside them](bugs/uncached-python-beside-job-kills-ranks.md) can kill them.
  The root node made about 3,900 operations on the environment, and each other node 10.
