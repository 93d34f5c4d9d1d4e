# In a frozen environment, an extension that pip had compiled loaded the live libraries

Case: `frozen-extension-loads-live-library`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** Its RPATH was the environment's `lib`, where a library was upgraded while the job waited. It loaded the new one, with exit 0.

**Cause.** An environment's binaries were taken to find each other from their own places.

**Fix.** The outline lists each library that is loaded by its ordinary path. If one [has changed](../outline.md#rpaths), the launch is refused and names `--in-place`. If one changes while ranks run, the command fails at its end.

**Test.** `TestNoFrozenBinaryLoadsAChangedLibrary`.
