# `treecache submit --software` dropped the user's own `flux-*.out`
Case: `submit-drops-users-flux-files`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** A Slurm job found `tables/flux-spectrum.out` missing, printed a wrong sum, and exited 0.

**Cause.** Whatever matched any scheduler's names of output was left out of the snapshot, and was not served live.

**Fix.** A snapshot leaves out only the paths that its record names as live. Only the scheduler in use has its names matched, with its own form of ID.

**Test.** `TestWhateverIsLeftOutIsLive`.
