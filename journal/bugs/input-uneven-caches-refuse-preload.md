# If the first host's cache is smaller than the others', a `--preload` that fits is refused
Case: `input-uneven-caches-refuse-preload`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** The root took its own cache for everyone's.

**Fix.** It surveys the nodes before it refuses. See [the design and its cost](../fetch-budget.md).

**Test.** `TestAPreloadGoesByTheRoomOfAllNodes`.

**Runs.** Right 5 of 5.
