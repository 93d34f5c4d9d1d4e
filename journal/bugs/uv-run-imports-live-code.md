# A frozen job that started `python -m` through `uv run` imported the live code

Case: `uv-run-imports-live-code`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** It ran the edited code, with exit 0. So did `conda run`, `make`, and `bash -c` or `python -c` after an unknown wrapper.

**Cause.** The launch had a list of bad forms, and let every other through.

**Fix.** With frozen code it [accepts only known forms](../outline.md#commands), and checks each program that the arguments name in the same way.

**Test.** `TestNamedCodeIsRunOnlyByCommandsThatAreKnownToLoadItThroughTheCache`. Its `conda` and `make` are imitations, and the case has the real `uv`.
