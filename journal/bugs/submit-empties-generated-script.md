# `treecache submit -- sbatch <(...)` failed with "Batch script is empty"
Case: `submit-empties-generated-script`. Group: `first-week`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The environment was saved, and nothing was submitted.

**Cause.** The trial with `--test-only` drained the pipe.

**Fix.** A pipe that is named by its descriptor is read once, into a file in memory that takes its place.

**Test.** `TestSbatchsTrialSeesEveryScriptAndSpoilsNone`.
