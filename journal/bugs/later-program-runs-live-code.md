# A later program on a launcher's line can load live code, though its job's code is frozen

Case: `later-program-runs-live-code`. Section: 13. Status: open.

**Found by** an independent reader (a model) of 28c59838, which [checks each program](submit-runs-live-code.md).

**How it shows.** `CheckFrozenCode` was called on these lines, with `D` frozen and as the working directory. No job was run, and there is no script yet.

| line | should be | is |
|---|---|---|
| `mpirun -wdir {treecache}D -n 1 python3 a.py : -n 1 python3 -m b` | refused | accepted |
| `srun --chdir={treecache}D -n1 python3 a.py : --chdir=D -n1 python3 -m b` | refused | accepted |
| `srun --chdir=/usr -n1 true : --chdir=D -n1 python3 -m b` | refused | accepted |
| `srun -n1 python3 {treecache}D/a.py : --chdir={treecache}D -n1 python3 -m b` | accepted | refused |

**Cause.** `cmdline.Line` keeps only the first program's working directory, and every program is checked against that. Before 28c59838 later programs were not checked, so only the wrong refusal is new.

**Not tried.** To keep a directory for each program. `srun` and `mpirun` would each need their own rule for a program that names none.
