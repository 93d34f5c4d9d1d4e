# `prune` removed a version that a second link had just left
Case: `prune-misses-passing-link`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A running job got `EIO`.

**Cause.** Only a save or prune that saw the link withdrew the version's note.

**Fix.** A launch withdraws it too. Another user's launch cannot write there, so by reading, the bug remains for their jobs.

**Cost.** One unlink for each snapshot of a launch, on one machine.

**Test.** `TestPruneKeepsAVersionThatAJobHasJustStartedFrom` uses what the fix added, so it was not run on the old code. The case is right in 5 of 5 runs.
