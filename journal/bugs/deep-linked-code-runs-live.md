# Code in a linked directory that is no package runs live

Case: `deep-linked-code-runs-live`. Status: open, but no longer silent.

**Found by** an independent tester (a model).

**How it shows.** Frozen code has `vendor -> ../vendor`, which holds `repo/src/pkg`. That is edited while the job waits. The job imports the new version, and exits 0.

**Cause.** Such a directory may as well hold data or results, so it stays live unless `submit --software` names it.

**Tried and failed.** [2b59af1c and 4058b85b](../outline.md#symlinks) told code from data by the files near the top. Both gave wrong answers for data and results, and neither looked this deep.

**What is done.** `submit` now names every linked directory as "NOT frozen", with the `--software` that freezes it, and that needs no `--in-place`. To freeze it unasked would freeze data on a guess.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed` shows the message. The job still runs live code in `testbed/known/testdata/deep-linked-code-runs-live.sh`.
