# A frozen job whose launcher could not be wrapped ran the live environment

Case: `unwrapped-launcher-runs-live-code`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** `srun --multi-prog` ran the changed package, with exit 0 and a warning that said nothing of versions.

**Cause.** Such a line was refused only if a directory was in place.

**Fix.** It is also refused, in a launch or a step, if the job has frozen code, or an environment's snapshot that only the prefix serves.

**Test.** `TestNamedCodeIsRunOnlyByCommandsThatAreKnownToLoadItThroughTheCache`.
