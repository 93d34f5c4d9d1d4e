# Under `salloc`, a step was refused because an unrelated step on its node had a cache

Case: `unrelated-step-refused-under-salloc`. Status: fixed.

**Found by** an independent tester (a model) of the fixes for a job's end.

**How it showed.** The second of two scripts, each with its own `start`, was told to export a variable that it never had.

**Cause.** 766fa843 took the lack of `ENVIRONMENT=BATCH` as proof that `srun` had kept variables back.

**Fix.** The launcher notes which of seven usual variables it has. A task is refused only if it lacks one of those. An unrelated task under `--export=LIST` looks the same, and needs `--hosts`.

**Test.** `TestUnderSallocOnlyATaskThatHasLostVariablesIsRefusedBesideAStartedCache`.
