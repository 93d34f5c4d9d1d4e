# Since 644a9401, on busy storage, a rank's refused mkdir makes other ranks' opens give EIO after a few seconds
Case: `refused-mkdir-chains-separate-calls`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A regression: a right job fails with no fault. No process is hidden. **Promise.** C11, M9.

**Trigger.** Twenty ranks open small files of one directory, on storage so busy that each open takes 3 to 14 s. All of them, or only one (HOW=one), keep trying `mkdir __pycache__` there and ignore `EROFS`.

**How it shows.** 26 to 35 s into the job, calls that have waited 2 to 12 s give `EIO`, and the job exits 1. 3 of 3 each way. 8ddf5a4e (3 of 3), af6baa5f and the control with no mkdir are right. Real imports with no bytecode (HOW=import) were right 2 of 2.

**Cause** (inferred). `mayHaveBlocked` now marks successful lookups as blocking. `callBegan` then moves `began` back through one blocking outcome after another, by `queued.include` or `mayAwait`, though the thread has finished several calls meanwhile.

**Fix.** A request that succeeded counts only for a call that was seen asleep as it ended, and only from the end of that thread's last call.

**Test.** `TestALaterCallInheritsNoWaitThatKeptAMkdir`. The case is right 5 of 5, and 3 of 3 with one rank calling `mkdir`.

**Cost.** A call that queued is still charged from the slow request's start if its thread had no slow call meanwhile, as one is that waits for the same name.
