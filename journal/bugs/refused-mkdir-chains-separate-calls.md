# Since 644a9401, on busy storage, a rank's refused mkdir makes other ranks' opens give EIO after a few seconds
Case: `refused-mkdir-chains-separate-calls`. Group: `later`. Status: open.

**Found by** an independent tester (a model).

**Kind.** A regression: a right job fails with no fault. No process is hidden. **Promise.** C11, M9.

**Trigger.** Twenty ranks open small files of one directory, on storage so busy that each open takes 3 to 14 s. All of them, or only one (HOW=one), keep trying `mkdir __pycache__` there and ignore `EROFS`.

**How it shows.** 26 to 35 s into the job, calls that have waited 2 to 12 s give `EIO`, and the job exits 1. 3 of 3 each way. 8ddf5a4e (3 of 3), af6baa5f and the control with no mkdir are right. Real imports with no bytecode (HOW=import) were right 2 of 2.

**Cause** (inferred). `mayHaveBlocked` now marks successful lookups as blocking. `callBegan` then moves `began` back through one blocking outcome after another, by `queued.include` or `mayAwait`, though the thread has finished several calls meanwhile.

**A fix to try.** End the chain at the thread's own last finished call with another path. Or undo this part, since the old bug was only a late answer.
