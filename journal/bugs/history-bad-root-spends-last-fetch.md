# A root whose own reads fail spends all three fetches of what it reads ahead, so one bad client costs every node the file for good
Case: `history-bad-root-spends-last-fetch`. Group: `bad-root`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Only the root's reads failed. A rank that paused for 7 s got `EIO`, and the chunk was lost to the job.

**Cause.** A failure was remembered only within one call of `Fetch`, so the rank's own request took the last fetch at once.

**Fix.** The root remembers an item's failure until the item comes. It puts the last fetch off, and counts as stuck on it meanwhile, so that another node hedges.

**Test.** `TestTheLastFetchOfAFailedGuessIsOfferedToAnotherNode`. The case is right in 5 of 5 runs.

**Cost.** Such a read waits some seconds even if storage has recovered, and can move the root.
