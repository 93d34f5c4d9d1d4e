# An install made later steps leave their snapshot

Case: `start-snapshot-step-runs-later-install`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** After `start --snapshot`, a module was replaced on storage. The next step ran the new one, against the user's guide.

**Cause.** An environment from a snapshot was watched for installs like a live one.

**Fix.** The step is refused. The first fix, not to watch it, [mixed two versions](start-snapshot-step-mixes-versions.md).

**Test.** `TestAStepIsRefusedAfterAnInstallInASnapshotThatOnlyThePrefixServes`.
