# An `srun` that `run` does not see can wait for as long as the cache runs

Case: `unseen-srun-waits-for-cache`. Section: 9. Status: open.

**Found by** trying other ways to call `srun`, after the README's line had been mended for Slurm 24.05.

**How it showed.** In a job of `sbatch -N2 -c2` on 24.11, `/usr/bin/srun` in a script never started its ranks. Nor did a bare `srun` after `start`.

**Cause.** Slurm counts such a step's tasks on idle nodes only, and takes the cache's steps for work. No code of ours runs in that call.

**Fix.** None without privilege: [the options](../slurm-releases.md#a-step-with-no-count-of-tasks) each cost a right job. `start` warns of it. A centre's installation takes no step, and so cures it.

**Test.** The script, expected to fail.

**Why it is not refused.** The job's shape shows only that such a call would wait. Whether the script makes one is inside the script, and the same job is right with a plain `srun`, as the script's control shows.

**Runs.** The script now runs as a batch job, since a script on a login node is refused. It shows the bug with no installation, and is right with `/treecache` (one run each).

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
