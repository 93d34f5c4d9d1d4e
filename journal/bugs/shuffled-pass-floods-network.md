# One shuffled pass over input that outgrows the caches sends 30 times the input between nodes, and takes a core on each

Case: `shuffled-pass-floods-network`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: other broken promise
- Needs: plain use, at the system's limits (data: input of 1.6 times the caches). No fault.
- Promise: docs/prefetch.md. For scattered reads of input that is larger than the caches, a node fetches "only the pages that are read".
- Shows: Four nodes read 400 MiB once, in records of 64 KiB. They send 31 to 33 times that, in 1.3 million messages, with about 90 s of CPU in 19 s. 2 runs of 2. Twice the caches and input gave 48 times. Read in order, it is 1.9 times and 5 s of CPU: 2 of 2. The bytes are right.
- Cause: `room.giveWay` in internal/cache/replica/room.go. Each evicted second replica is placed again at once (`misplaced`), though all caches are full. The new copy is soon evicted too. Proved: without that call the nodes send 5.7 times the input.
- Fix: Do not place an evicted spare copy again while the job is crowded, or do so only once.
