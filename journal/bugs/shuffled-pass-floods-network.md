# One shuffled pass over input that outgrew the caches sent 30 times the input between nodes

Case: `shuffled-pass-floods-network`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Four nodes read 400 MiB once, in records of 64 KiB, with caches of 256 MiB together. They sent 31 to 37 times that, in 1.4 million messages.

**Cause.** Each evicted second copy was placed again at once, in the gaps that pieces had left. The new copy was soon evicted too.

**Fix.** Once an offer has said that the job has fetched more than its caches keep, a node lets such copies go. The second copy of an item with no fetch left is still placed again. The nodes now send 5.8 times the input, in 110,000 messages.

**Test.** `TestAnEvictedSpareIsPlacedAgainOnlyWhileTheJobHasRoom`.
