# On an `srun` line with several programs, one that was to start in the cache ran in `/tmp`

Case: `several-programs-run-in-tmp`. Status: refused.

**Found by** an independent tester (a model), who followed the advice of [a refusal](later-program-runs-live-code.md).

**How it showed.** With `srun A : --chdir={treecache}$PWD B`, B ran in `/tmp`, found no file by a relative path, and the job exited 0. Only Slurm printed a message.

**Cause.** Slurm enters the directory as the superuser, whom the mount keeps out. For one program the wrapper enters it instead. A line has one wrapper for all its programs, so it did nothing for several.

**Fix.** The line is refused. `mpirun` enters the directory as the user, and works.

**Not built.** A wrapper for each program, which would serve the line. It would need to know exactly which directory each component inherits.

**Test.** `TestEachProgramOfALineGetsFrozenCodeOrIsRefused`.
