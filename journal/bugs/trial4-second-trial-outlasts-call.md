# After two trials, a read of 8 MiB can wait twice, and end short

Case: `trial4-second-trial-outlasts-call`. Section: 10. Status: open.

**Found by** an independent tester (a model) of the root's handovers.

**How it showed.** In a second pass over input that outgrows the caches, reads stalled for 16 s. A `pread` ended at 26 s with 4 MiB of 8, and the job failed.

**Cause.** Last fetches wait for 15 s after the first recent trial. When the kernel asks for the call's later chunks, that is the second trial.

**Fix.** None was tried, for lack of time: the last two changes to trials had each caused a new bug.
