# Stores to pages that were dirty before the launch give a mixture

Case: `mixed_versions mmap`. Section: 12. Status: limit.

**Found by** an independent tester (a model) of the promises under faults.

**How it showed.** A writer on the server had a file mapped and dirty at the launch, and stored to it afterwards. Ranks read old and new bytes with no error.

**Cause.** Such a store moves no stamp, and the writer is on another machine, so no stat can show it.

**Fix.** In part. For a file that changed in the hour before the instant, the ledger holds a digest of each item's first fetch, and a later fetch that differs gives
`ESTALE`. That had [three holes](second-fetch-differs.md). Two different chunks can still be of two versions, and a first fetch can have new bytes.

No more can be had from storage. A store just before the instant and one just after it leave the same bytes and the same attributes, so whatever serves the first serves the second.
Only a read before the instant could tell them apart, and the files that a job will read are not known then.

**Test.** `TestASecondFetchNeverDiffersFromTheFirst`, seen to fail without the fix.

**Tried and wrong.** The root syncs such a file already, which makes the next store stamp it only if the sync reaches the writer's kernel. Refusing every file that
changed in the last 35 s would fail each job whose input has just been made.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
