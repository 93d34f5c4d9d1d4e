# Getting ranks into the cache with one line

## The problem

Ranks are children of slurmd or of MPI's daemon, not of `treecache run`. Under `--in-place` each must
enter its node's mount namespace, or it reads storage directly and nobody notices. On a node that is
late, each must wait, or it takes an empty mount point for missing files.

## Options

| option | for | against |
|---|---|---|
| the user writes `treecache exec --dir ...` after `srun` | nothing to parse | a second edit; forgetting it is silent; the directory's name is not known yet |
| `SLURM_TASK_PROLOG` | no parsing; can hold a rank | another process, so it cannot move the rank into a namespace; Slurm only |
| Open MPI's fork agent | exact | one MPI only |
| wrap the first word that names a program | no tables | wrong for `srun -p test` and `srun -J python` |
| tables of each launcher's options | exact, or knows that it does not know | tables age |

These were weighed, not raced: they differ in what they can do, not in speed. The tables won, with
the rule that an unknown option is never guessed at. `--x=y` needs no table, so ageing shows only for
new options in the two-word form. Then `--in-place` is refused, and the message names the
`{treecache-exec}` mark, which also serves other launchers.

The wrapper costs 9 ms a rank (100 runs of `true`, busy machine). Ranks' CPU masks under
`task/affinity` were the same with and without it.

## Naming the prefix

`$TREECACHE_PREFIX` on the `run` line is expanded, to nothing, before `run` starts, and the job then
reads storage directly. `{prefix}` was the first choice for a mark, but it would rewrite Python's
`f"{prefix}"` in a `-c` argument. `{treecache}` collides with nothing, and shells leave it alone.

## Result

`import torch, scipy.stats, pandas, sklearn.ensemble` from an activated environment on the stand-in,
4 Slurm nodes of 2 ranks, one run each on a busy machine (load 35 to 55):

| batch line | seconds | storage operations by node |
|---|---|---|
| `srun python train.py` | 32.9 | 18,939; 14,340; 14,342; 14,309 |
| `treecache run --in-place ENV -- srun python train.py` | 27.1 | 15,159; 0; 0; 0 |

The times say little, as the ranks were short of CPU. The counts are the point.
