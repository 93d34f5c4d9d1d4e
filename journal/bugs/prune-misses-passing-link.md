# `prune` removed a version that a second link had just left
Case: `prune-misses-passing-link`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A running job got `EIO`.

**Cause.** Only a save or prune that saw the link withdrew the version's note.

**Fix.** A launch withdraws it too. Another user's launch cannot write there, so by reading, the bug remains for their jobs.

**Cost.** One unlink for each snapshot of a launch, on one machine.

**Test.** It has no test in the project yet. The case was right in its one run. The five runs that confirm a fix are still to do.
