# Stores to pages that were dirty before the launch give a mixture

Case: `mixed_versions mmap`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the promises under faults.

**How it showed.** A writer on the server had a file mapped and dirty at the launch, and stored to it afterwards. Ranks read old and new bytes with no error.

**Cause.** Such a store moves no stamp, and the writer is on another machine, so no stat can show it.

**Fix.** In part. For a file that changed in the hour before the instant, the ledger holds a digest of each item's first fetch, and a later fetch that differs gives
`ESTALE`. So all nodes see the same bytes of an item. That costs a ledger entry for each such fetch. Two different chunks, or a chunk and its piece, can still be of two
versions.

**Test.** `TestASecondFetchNeverDiffersFromTheFirst`, seen to fail without the fix.

**Tried and wrong.** The root syncs such a file already, which makes the next store stamp it only if the sync reaches the writer's kernel. Refusing every file that
changed in the last 35 s would fail each job whose input has just been made.
