# `--preload` onto nearly full disks fetches the input three times, and then holds the job and blames storage, instead of failing
Case: `core-preload-on-full-disks-waits`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** An item with no fetch left was retried like an outage.

**Fix.** That refuses the start at once. After a refetch, the preload also goes by the nodes' real room. Storage may still serve parts three times first. See [the design and its cost](../fetch-budget.md).

**Test.** `TestAPreloadThatHasLostAnItemForGoodIsRefusedAtOnce`.

**Runs.** Right 5 of 5.
