# Each brief pause of one node costs the other nodes' cache processes memory for good, in proportion to the items that they keep

Case: `each-pause-leaks-memory`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: other broken promise
- Needs: an ordinary fault, repeated (a node pauses or is cut off), and the system's limits (time, many small files)
- Promise: docs/promises.md: when a node fails, the others "just wait a little longer". docs/commands.md: `--cache-memory` bounds the cache's RAM.
- Shows: Four nodes preload 40,000 small files. No rank reads. One node is paused for 3 s, 30 times. Two healthy cache processes grow from 38 and 31 MiB to 101 and about 90 MiB, with no end. That is 2 MB a pause. 3 runs of 3. With no pause they do not grow: 1 of 1.
- Cause: Mending places every copy again, which calls `Store.setClass` (internal/cache/store/class.go) with the class that it already has. `countItem` then appends the item to its segment's `kept` list once more. That list shrinks only if the segment is reused. Proved by a heap profile, and by the fix, which leaves 4 MiB.
- Fix: Return early from `setClass` if the class is unchanged. List each item once in `kept`.
