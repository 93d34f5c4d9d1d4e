# A later program's variables, shell or directory could lead past a snapshot

Case: `later-program-escapes-checks`. Status: refused.

**Found by** an independent tester (a model) of [the check of each program](later-program-runs-live-code.md), on a real Slurm and Open MPI.

**How it showed.** The user has several groups, so only the prefix serves a snapshot. Files were edited after the save. Each line read the edited ones, and exited 0.

| line | saved by | cause |
|---|---|---|
| `srun A : --export=ALL,PYTHONPATH=. python B`, or with `mpirun` and `-x` | `submit --software .` | Every program was checked with the first one's options. |
| `srun --export ALL,PYTHONPATH=. python B` | the same | Only `--export=` was read. |
| `env -C DIR srun python -m B`, or with `SLURM_REMOTE_CWD=DIR` | the same | Only the launcher's options could name a directory. |
| `srun A : sh -c 'python B'`, in a launch | `submit` or `--snapshot` | Only the first program was asked whether it is a shell. |
| `srun A : --chdir=SAVED B`, in a launch | `--snapshot` | Only the first program's directory counted. |

**Fix.** Each program is checked with its own options, also in the directory that `env -C` or a variable gives it, and by the rules for a first program.

**Not changed.** The first program's words still include the later ones'. So `srun hostname : python a.py` is refused needlessly, and is told which path to write.
Variables that Hydra's `-env` or Flux's `--env` set were not tried.

**Tests.** `TestEachProgramOfALineGetsFrozenCodeOrIsRefused` and `TestALaterProgramThatWouldMissASnapshotIsRefused`.
