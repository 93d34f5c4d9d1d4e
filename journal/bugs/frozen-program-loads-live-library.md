# A frozen program loaded a live library if its RPATH named the frozen directory itself

Case: `frozen-program-loads-live-library`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** The library beside it was rebuilt while the job waited. It loaded the new one, with exit 0.

**Cause.** That directory holds the working directory, so it could not go in place, and was dropped in silence.

**Fix.** The outline lists each library that is loaded by its ordinary path. If one [has changed](../outline.md#rpaths), the launch is refused and names `--in-place`. If one changes while ranks run, the command fails at its end.

**Test.** `TestNoFrozenBinaryLoadsAChangedLibrary`.
