# A short stall of the local disk kept a job from ever securing its environment

Case: `disk-stall-ends-securing`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A node's disk stalled for 5 s while a rank read 64 MiB into a cache of 512. Securing began 10 s later and fetched nothing, so new hard links made all 48 files stale.

**Cause.** While the disk takes nothing, a new copy must force its way in. That marked the job as crowded for good, and securing stops in a crowded job.

**Fix.** A job that has room for two copies of all that it has fetched is crowded only for 6 s after the last such copy.

**What is left.** The mount process has a mark of its own, which still lasts. It only makes reads that seek fetch smaller pieces. A stall during securing was not tried.

**Test.** `TestAJobWithRoomCountsAsCrowdedOnlyWhileItsDiskIsStalled`.
