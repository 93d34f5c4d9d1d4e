# At a centre, two kinds of step still start in `/tmp`

Case: `centre-step-still-in-tmp`. Section: 6. Status: open.

**Found by** the developer (a model) of the `SrunProlog`.

**How it showed.** It is known from the code. Slurm prints its own error, and the step can exit 0.

**Cause.** `srun --prolog` replaces the centre's `SrunProlog`. And an `srun` outside the job's nodes cannot see which directories are covered there.

**Fix.** Only where the directory is that of `srun`'s shell. A task that is in `/tmp` with no word from an `SrunProlog` now fails if its `PWD` is in the cache. For a step that is meant for `/tmp`, the `SrunProlog` says so.
So `srun --prolog=X --chdir=/tmp` from a directory of the cache is refused needlessly.

A directory that `--chdir` names is still unknown to the task. [A SPANK plugin](../holder.md#a-working-directory-in-the-cache) would mend that.
