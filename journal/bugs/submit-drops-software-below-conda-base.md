# `submit --software` was dropped in silence for an environment below conda's active base

Case: `submit-drops-software-below-conda-base`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The job ran a later install, and exited 0.

**Cause.** A directory inside a frozen one was passed over before it was known that `envs` stays live. One inside an `--exclude` was dropped likewise.

**Fix.** The live paths are settled first, and a named directory in one gets a snapshot of its own.

**Test.** `TestSoftwareThatIsNamedInsideALivePathIsFrozen`.
