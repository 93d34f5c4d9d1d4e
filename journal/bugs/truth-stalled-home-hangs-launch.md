# A stalled `$HOME` hangs a launch with `--software` that does not need it, even with `--no-remember`, and SIGTERM does not end it
Case: `truth-stalled-home-hangs-launch`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The launch printed nothing, and outlasted SIGTERM.

**Cause.** The plan resolved `~/.local/lib` with no limit, and heeded no signal.

**Fix.** That look has a limit, after which the tree goes in place. A signal ends planning wherever it waits.

**Test.** `TestALaunchDoesWithoutAStalledHomeOrSnapshotThatItDoesNotNeed` failed without the fix. So did `TestASignalEndsALaunchThatIsStillBeingPlanned`. The case is right 5 of 5.
