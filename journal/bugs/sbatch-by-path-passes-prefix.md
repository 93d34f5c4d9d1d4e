# A job that is submitted past the shims, as by `/usr/bin/sbatch`, inherits paths under the prefix

Case: `sbatch-by-path-passes-prefix`. Section: 6. Status: limit.

**Found by** an independent tester (a model) of the launcher's fixes, as a lead.

**How it showed.** With `INPUT={treecache}/in`, a rank ran `/usr/bin/sbatch`. The later job took its input for missing, and both exited 0.

**Cause.** No code of ours runs in that call, or in the later job. By the code the same holds for a bare `sbatch` after `start`, and for a rank that has the prefix only in its arguments and passes one on.

**Fix.** None. It is [a saved path](saved-path.md), which Slurm saves.

**Test.** The script, expected to fail.

**Tried and wrong.** `SBATCH_EXPORT=ALL,INPUT=/in` does reach that `sbatch`, and on Slurm 22.05 the later job got the real path.
But it also got it when the rank had set `INPUT` to something else, which is a new wrong answer, and it inherited `SBATCH_EXPORT` for its own submissions.

**Why no fix is left.** The rank must be given a path under the prefix, and it copies that to another job by a program that is not ours. To answer there, the prefix must exist on nodes and at times at which the user runs nothing of ours. That takes root, and is what a site installation's `/treecache` does.

**What the command shows is refused.** `treecache run -- /usr/bin/sbatch job {treecache}/in` gave the later job a dead path, and so did an inherited variable (one run each). A launch without `/treecache` now refuses `sbatch`, `salloc` or `qsub` by a path as its command or its ranks' program.
The test of that refusal found that its remedy failed too: as the program of `srun`, a plain `sbatch` had no shim unless a variable held the prefix. It has one now. `TestACommandThatNamesSbatchByItsPathIsRefused` covers both.

**What is left** is a call inside a script or program, which rule 5 keeps us from reading. The script still shows that. With `/treecache` it is right (one run each).

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
