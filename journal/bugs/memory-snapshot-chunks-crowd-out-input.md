# A centre's snapshot makes a job fail with `EIO` on its input, though all that the job reads takes 40% of its caches
Case: `memory-snapshot-chunks-crowd-out-input`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** The snapshot's chunks were fetched until they had no fetch left, and were then kept at the input's cost.

**Fix.** A full job fetches no chunk of a memory again, so nodes read those files from storage. See [the design and its cost](../fetch-budget.md).

**Test.** `TestACrowdedJobFetchesNoChunkOfItsMemoryAgain`.

**Runs.** Right 5 of 5.
