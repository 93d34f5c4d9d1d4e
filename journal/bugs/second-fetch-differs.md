# Bytes that the job had read could differ when they were fetched again

Case: none. Section: 12. Status: fixed.

**Found by** the developer (a model), checking what [`mixed_versions`](mixed_versions.md) claimed.

**How it showed.** A writer on the server stored to dirty pages of a 500 MiB file, in a job of three nodes with 64 MiB each. One node had read the whole file, and another's scattered
reads then gave new bytes 80 times in 100, with no error. So did a whole read that followed scattered ones.

**Cause.** A digest was compared only with that of the same item, though a chunk and its pieces hold the same bytes. And it was not committed, so a root that was lost could take it along.
That last was shown only in a unit test.

**Fix.** Each fetch is checked against the digests of every range that overlaps it. A file that changed within two minutes of the instant has one for each page, so that a piece can be checked
against its chunk. They are committed before the bytes are served, except on a last fetch. Both orders then gave `ESTALE`, in five runs each.

A file that changed up to an hour before has one digest for each range, so a piece is not checked against a larger range. Its pages have been written back by then, unless the server exports a tmpfs or its clock lags by over a minute.

**Cost.** The ledger takes 1 KiB on every node for each MiB fetched of the freshest files, and a first fetch of a recent file waits for one more round. On five nodes of one busy machine,
reading 512 MiB took 0.69 to 0.88 s against 0.73 to 0.87, and 3,000 small files 1.8 to 2.1 s against 2.1 to 2.8. It was not timed on a large job.

**Test.** `TestNoByteDiffersFromItsFirstFetchHoweverItIsFetchedAgain`, seen to fail without the fix.

**Tried and wrong.** At first a last fetch waited for the commit too, and would have been lost with the majority: `TestALastFetchIsNotLostForWantOfItsDigests`, seen to fail.
