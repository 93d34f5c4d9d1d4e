# A changed file gave `EIO`, and not `ESTALE`, when its last fetch was a hedge

Status: fixed.

**Found by** an independent tester (a model), in [the twelfth check](../twelfth-independent-check.md#findings). It was seen once, and has not been repeated on real processes.

**How it showed.** Three healthy nodes got `EIO`, with advice to raise `--max-fetches`, for a chunk of a file that had been overwritten.

**Cause.** The node that hedged saw the change, but hands in only content. The root then found no fetch left, and never looked at the file.

**Fix.** Before the root says that a range has used up its fetches, it validates the file by a `stat`, which is no fetch. It does not take the other node's word, since that one's mount may show another version.

**Cost.** One more `stat` for each read that fails for lack of fetches.

**Test.** `TestAChangeShowsThoughAHedgeHasTakenTheLastFetch`, seen to fail without the fix.
