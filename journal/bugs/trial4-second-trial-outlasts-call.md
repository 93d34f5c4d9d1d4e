# After two trials, a read of 8 MiB can wait twice, and end short

Case: `trial4-second-trial-outlasts-call`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the root's handovers.

**How it showed.** In a second pass over input that outgrows the caches, reads stalled for 16 s. A `pread` ended at 26 s with 4 MiB of 8, and the job failed.

**Cause.** Last fetches wait for 15 s after the first recent trial. When the kernel asks for the call's later chunks, that is the second trial.

**Fix.** [There are no trials](../bad-root.md), and a stall of storage moves no root. The read ends with the stall.

**Test.** The `lagging-storage` scenario, seen to fail.
