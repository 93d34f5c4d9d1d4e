# After an install, a step ran its snapshot's packages beside the new ones

Case: `start-snapshot-step-mixes-versions`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** By the prefix alone, a rank started a command of the environment by its full path. It ran the later install, with no message.

**Cause.** 9cdcf12e had stopped watching a snapshot's environment for installs.

**Fix.** It is watched again, and the step is refused, as a fresh launch is. Any new name in `site-packages` or `bin` counts. A snapshot in place is not affected.

**Test.** `TestAStepIsRefusedAfterAnInstallInASnapshotThatOnlyThePrefixServes`.
