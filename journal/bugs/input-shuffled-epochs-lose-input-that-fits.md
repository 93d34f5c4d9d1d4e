# Shuffled epochs over input that fits the caches use up its fetches, and then give EIO
Case: `input-shuffled-epochs-lose-input-that-fits`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** Nodes overestimated the input and asked for pieces, whose replicas pushed out their chunks.

**Fix.** No node asks for pieces until a keeper has been forced to give up a copy. What is cut or assembled from other items gets no replica. See [the design and its cost](../fetch-budget.md).

**Test.** `TestInputIsFetchedOnceIfItFitsAndCanBeReadThreeTimesIfNot`.

**Runs.** Right 5 of 5.
