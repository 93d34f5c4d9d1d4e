# An error in a later component killed a heterogeneous job with no reason given
Case: `auto-hetjob-killed-with-no-reason`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The output had only Slurm's own line.

**Cause.** The message went to the component, which has no script or output.

**Fix.** The message and the signal go to `HetJobID`.

**Cost.** None measured.

**Test.** `TestAHeterogeneousJobIsToldWhyItsSecondComponentEndedIt`, which failed without the fix. Since [the refusal](centre-heterogeneous-job.md), `TestAHeterogeneousJobIsRefusedTheAutomaticCache` has its place.
