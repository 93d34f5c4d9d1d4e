# A 4 s pause of one node made cached files stale for good, if they had changed on storage

Case: `paused-holder-makes-file-stale`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** Seven nodes preloaded 200 files, which then gained a hard link. One node was frozen for 4 s while another read them. About 20 gave `ESTALE`, and still did after the pause.

**Cause.** With two fetches left, the root asks only the replicas, and takes a silent one for having no copy. Storage then refused the file, and the root published that as its answer.

**Fix.** Such a refusal is only noted. It becomes the answer once every node has said that it has no copy, for entries, chunks and pieces alike. See [the decision](../changed-behind-silence.md).

**Test.** `TestAChangedFileIsAwaitedFromItsPausedHolder`, `TestAChangedFileIsRefusedOnceEveryNodeLacksIt` and `TestAChangedFileFailsOnlyWhileItsHolderIsSilent`.
