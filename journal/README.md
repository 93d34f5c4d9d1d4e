# Journal

Each entry records one decision or check: the problem, the options with their numbers, and what failed.
Entries describe the code as it was when they were written. [The manual](../README.md#manual) describes it now.

| entry | question |
|---|---|
| [snapshot-proof](snapshot-proof.md) | How are names and misses proved unchanged, as well as bytes? |
| [storage-operations](storage-operations.md) | How few storage operations can a proof take? |
| [prefetch](prefetch.md) | What should the root fetch while storage is idle? |
| [sweep-depth](sweep-depth.md) | Why did ranks finish long after storage, and why did storage idle across a network? |
| [root-succession](root-succession.md) | Who becomes the root, and who counts fetches? |
| [recovery](recovery.md) | When is a parent lost, and where do its children go? |
| [keepers](keepers.md) | Where does a late rank find an evicted item? |
| [cache-file](cache-file.md) | How do two processes share a cache with no lock? |
| [fuse-requests](fuse-requests.md) | What does a FUSE request cost? |
| [same-core](same-core.md) | Can a miss be answered without waking another core, and safely? |
| [read-ahead](read-ahead.md) | How far should a node fetch ahead of a reader? |
| [trail](trail.md) | Should a node fetch the large items that faster nodes have used? |
| [warming](warming.md) | How is the page cache filled before ranks ask? |
| [waste](waste.md) | What may a wrong guess cost? |
| [buffers](buffers.md) | Why are scratch buffers outside the heap? |
| [memory](memory.md) | Where does a node's memory go? |
| [wide-trees](wide-trees.md) | Why were 400,000 files slow? |
| [kernel-lookups](kernel-lookups.md) | Can the kernel answer a saved snapshot's lookups by itself? |
| [snapshot-files](snapshot-files.md) | How can a snapshot be copied, and replaced under running jobs? |
| [snapshot-frames](snapshot-frames.md) | Which codec, frame size and layout suit a snapshot? |
| [supervisor](supervisor.md) | How does one program look after thousands of processes? |
| [in-place](in-place.md) | How is the cache put over the original path? |
| [launching](launching.md) | How do the program and the key reach every node? |
| [wrapping-ranks](wrapping-ranks.md) | How do ranks enter the cache with a one-line change? |
| [stand-in](stand-in.md) | How is busy storage imitated without flattering the cache? |
| [benchmark](benchmark.md) | How are the rivals timed fairly? |
| [baseline](baseline.md) | How fast was the first version that did the whole job? |
| [fault-harness](fault-harness.md) | How are the promises checked under faults, and what broke? |
| [real-machine-check](real-machine-check.md) | Did the promises hold on 33 machines? |
| [capped-links](capped-links.md) | How does input fill a capped link, and do compression and cut-through pay? |
| [fresh-memory](fresh-memory.md) | Why did input get half of plain TCP on real machines? |
| [even-trees](even-trees.md) | Why did some machines send more than they received? |
| [scale](scale.md) | What did each step from 8 machines to 960 show? |
| [core-review](core-review.md) | What ends each wait, cache and loop in the core? |
| [real-software](real-software.md) | What did real programs find on the mount? |
