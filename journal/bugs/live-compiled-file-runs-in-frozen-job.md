# A `__pycache__` that was left live ran newer code in a frozen job

Case: `live-compiled-file-runs-in-frozen-job`. Status: fixed.

**Found by** an independent tester (a model), from reading. A developer then reproduced it.

**How it showed.** A module was edited and compiled with `--invalidation-mode unchecked-hash` while the job waited. The job ran the new version, and exited 0.

**Cause.** A `__pycache__` that changed during the save, or that the user excluded, was served live. Python does not check such a file against its source.

**Fix.** Those directories are absent from the frozen tree, so each rank compiles their modules.

**Test.** `TestFrozenCodeGetsNoCompiledFileOfALaterVersion`.
