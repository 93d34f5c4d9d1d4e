# One hung directory below `--path`, which no rank wants, keeps a large job from starting, and then fails it

Case: `hung-subdirectory-fails-held-job`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: an ordinary fault, in a job of over 375 ranks
- Promise: docs/promises.md, "What stops a job", has no such event. docs/prefetch.md fails a job only for a failure of storage in which "nothing arrives". Here all else has arrived.
- Shows: the volume at `in/archive/2019/tape` hangs. Storage serves the 200 samples in `in/train` meanwhile. With `--ranks 1000`, no rank starts, and the node exits 1 with "nothing has come from storage". It names no path. 3 of 3 runs with `--deadline 6s`, and 1 of 1 with the default, after 327 s. With the volume up: 0 of 3. With the same hang and one rank: 0 of 3.
- Cause: `judge` (internal/root/hold.go) cannot tell how much is left while a directory is outstanding. `noteFailure` (internal/root/stall.go) skips an item that fails, but not one that hangs. Inferred from the code.

**Fix.** Once the walk has begun all that it will, what has not moved for 30 s is passed over, if storage answers for the named directories. The message names one such path.
More hung items than the walk asks for at once, such as the chunks of one large file, still fail the start after 5 minutes. They look like an outage of the servers that hold content. See [one-hold](../one-hold.md).

**Test.** `TestRanksAreNotHeldForAFileThatAloneHangs`, and `TestAStallOfAllStorageReleasesNobody` for the other side.
