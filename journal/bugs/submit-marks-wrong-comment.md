# `treecache submit` left a job with no mark, or put the mark in a script's argument

Case: `submit-marks-wrong-comment`. Status: fixed.

**Found by** an independent tester (a model), on a real Slurm.

| after `sbatch` | what happened |
|---|---|
| `--comment=a : --comment=b job.sh` | Only the second part had the mark. The script runs in the first, so it ran live code, and `submit` exited 0. |
| `--comment=x job.sh --comment=x`, or `job.sh --comment=` | The script got the mark in its own argument. |
| a comment of two lines | The job was submitted with no mark. `submit` then failed, and the job ran live code. |

**Cause.** The mark went into each word that equalled the last comment which `sbatch` had shown.

**Fix.** Each `--comment` is tried with the mark in a run of `sbatch --test-only`, and gets it only if `sbatch` shows it. That uses one more job ID for each. Two lines are refused before anything is submitted.

**Not ended.** A job that replaces its own comment before `submit` has seen it in the queue runs live code. `submit` then says so, and fails.
With `--wait` on idle nodes, a script that did that first lost its mark in 3 runs of 3, since `submit` first looked after 1 s. It now looks after 125 ms.

**Test.** `TestOnlySbatchsOwnCommentsGetTheMark`, on both releases of Slurm.
