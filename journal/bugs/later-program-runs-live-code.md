# A later program on a launcher's line can load live code, though its job's code is frozen

Case: `later-program-runs-live-code`. Section: 13. Status: refused.

**Found by** an independent reader (a model) of 28c59838, which [checks each program](submit-runs-live-code.md).

**How it shows.** `CheckFrozenCode` was called on these lines, with `D` frozen and as the working directory. No job was run.

| line | should be | is |
|---|---|---|
| `mpirun -wdir {treecache}D -n 1 python3 a.py : -n 1 python3 -m b` | refused | accepted |
| `srun --chdir={treecache}D -n1 python3 a.py : --chdir=D -n1 python3 -m b` | refused | accepted |
| `srun --chdir=/usr -n1 true : --chdir=D -n1 python3 -m b` | refused | accepted |
| `srun -n1 python3 {treecache}D/a.py : --chdir={treecache}D -n1 python3 -m b` | accepted | refused |

**Cause.** `cmdline.Line` keeps only the first program's working directory, and every program is checked against that. Before 28c59838 later programs were not checked, so only the wrong refusal is new.

A step after `start` had the same hole, and a wider one: its later programs were not checked at all.

**Fix.** The line keeps each component's directory, and launches and steps check every program in each directory where it may start.
`srun` passes `--chdir` on to later components and Open MPI does not pass on `-wdir`, so a program that names none is checked in both. That needs no rule for each launcher, and costs one needless refusal, which says what to add.

**Tests.** `TestEveryWayToFrozenCodeIsServedOrRefused` has a launch and a step, and neither was refused by treecache before. Slurm then refused both for want of a second node, so the live code was not seen to run.
`TestAProgramMayStartWhereItsComponentSaysOrElseWhereverAnEarlierOneDoes` has the rule.

**Checked** by an independent tester (a model), with two-node steps of `srun` and of Open MPI, in launches and after `start`. The working directories are right. [Other ways](later-program-escapes-checks.md) still led to live code.
