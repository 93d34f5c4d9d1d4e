# Where does a node's CPU go when it loads the stack?

On small machines a launch from a saved snapshot lost to a staged archive, though a bare FUSE server (the yardstick) runs the same ranks in half the time.
This entry accounts for the difference on one node, at ac85435.

Runs are `tcbench local --size full --ranks 4 --compute`, as an ordinary user, on 4 cores of a 32-core virtual machine. Other work kept the other cores busy, which moves a time by up to 25%.
The node is its own root, and storage's stand-in shares its cores. The machine's memory had been used before, so no run pays the host for a page's first touch.

| seconds | misses known | misses unknown |
|---|---|---|
| treecache | 12.6; 15.0 under the profiler | 26.4 under the profiler |
| the yardstick | 8.7, 6.9 | 14.0, 13.5; 16.1 with idle cores left to sleep |
| a staged archive | 12.0 | the same |

## A later launch is bound by its cores

| CPU seconds, by `perf` | treecache | the yardstick's run of 8.7 s | why they differ |
|---|---|---|---|
| the four ranks | 19.7 | 17.3 | not traced; the benchmark's paths are longer |
| decoding zstd | 8.1 | 7.0 | a file's last frame has no slack, so it takes the decoder's careful loop; buffers of 1 MiB change cores |
| storing pages | 3.5 | 3.0 | |
| the warmer's lookups | 5.3 | 4.0 | three lookups a file, and each walks the whole path |
| the reader's system calls | 1.9 | 1.8 | |
| the reader's own work | 2.3 | 0.4 | a miss crosses five layers, and makes garbage in three |
| copying frames out of the arena | 1.1 | 0 | the yardstick maps them. Only 0.3 is hashing |
| replaying the trace | 1.2 | 0 | paths are built, and then sought in maps |
| collecting garbage, scheduling, and the rest of the front | 3.1 | 0 | a goroutine for each MiB, and a new buffer for each shared frame |
| the cache process | 3.7 | 0 | |
| storage's stand-in | 2.9 | 0 | |
| all | 52.8 | 33.5 | |

The yardstick's server is split by the shares of its profiled run. The ranks alone need 5 s of four cores, so half of staging's time, 6 s, is out of reach on this node. It has no link to wait for.

## A first launch is one chain

With no trace, 40% of the cores' time is idle. The first rank makes 400,000 misses one after another, and each wakes it on a core that has halted.
The reader polls for 9.5 CPU seconds meanwhile, and its own work on those misses, 2.7 s, is on the chain too.

## Wrong guesses

- I expected the layers that are keyed by path, the plan's lock and the second hashing to be most of the gap. Together they are under 3 s of 19, and the lock is never contended.
- No single cost is over a fifth of the gap, so it takes many small changes, and no one large one. [The image](image.md) says which.
