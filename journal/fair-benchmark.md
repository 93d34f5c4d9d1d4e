# What flattered the benchmark, and what is a launch's limit?

This follows [the first design](benchmark.md), and replaces its chain of stagers. *Machines* have 4 cores and 4 ranks, and their traffic goes through tunnels. Each figure is one run.

## The stack had no `__pycache__`

A snapshot with one is served under an overlay, and sources beside one are not read along with their attributes. So the seeded stack took a faster path than any Python stack.
Now every fourth directory is one, with a quarter of the files. Ranks still read every file, sources too, which Python would only `stat`. The bytes and the storage floor are as before.

The bare FUSE server that sets the snapshot's limit took 11.1 to 13.4 s on eight machines with misses known, and 11.2 to 17.0 with misses unknown and ranks bound.
Its first run on each machine took 16 to 18 s, on [fresh memory](fresh-memory.md).

## Rivals moved at their slowest hop

A ring or chain sends everything over each hop, and one pair of machines can carry 40 MB/s where a machine receives 330. Several rings side by side would mend the pairs,
but each node would still send as much as it receives, and uplinks differ by a factor of four. So rivals now form a swarm: each node draws from whichever of eight peers has a block and is free.

`tcbench netns --machines 8 --link 1Gbit --uneven 4`, 500 MB, on a busy host. A ring needs 15 s at the weakest uplink, and the mean uplink allows 5.9.

| a node asks for | seconds |
|---|---|
| the oldest offer | 15.1 |
| any of the 32 oldest | 9.2 |
| **the rarest of those** | 7.5 |

I had expected the first to be enough. But all peers then ask a weak node for the same block of its own share at once, and it sends that seven times.

The methods keep their names. `stage` now holds the archive in memory while it unpacks, since peers may still want a block. The ring and chain are in 3416bba.

On 16 machines `import` took 20.3 s by `squashfs-ring` and 18.2 by `stage`, where a warm run took 8.7. That is no better than the ring's 21 and the chain's 18, on other machines.
The image had arrived after 4 s, so squashfs is bound by its CPU there.

## One link from storage hid everything else

The stand-in is one machine, and its link to the root carried 40 to 335 MB/s, by the pair. At 40, a first launch of the full stack needs 150 s and a snapshot 52, whatever treecache does.
Real storage has many servers. `--compute` had lifted that only for seeded bytes.

| option | why not, or why |
|---|---|
| run the stand-in on the root's machine | Its CPU would count against the root, and calls would have no round trip. |
| choose a root with a good link | It depends on luck, and plain squashfs reads over every pair. |
| **the client takes bytes from a local copy, once the server has charged for them** | Operations, their counts and their round trips stay. |

A swarm gets no copies, since each node reads only its share. A root that takes over after a fault has none either.

## Limits

`floor` measures in the same sitting, since links differ by a factor of two between groups of machines. A limit that is too loose flatters, and my first one was.
It took downlinks from the trial in which all send at once. A machine with a weak uplink then received 36 MB/s on a link of 119, probably since its acknowledgements waited behind its own flood,
and treecache "beat" the limit by a third. Downlinks are now measured while the receiver sends nothing. For the same reason the root sends to 32 peers, and not eight.

The ratio is to the tightest single limit. A whole launch's stack and input are not added up, since one can be fetched while ranks load the other.
With few machines the flood has few pairs to use, and may understate a link.

## Timeline

Each machine samples `/proc` four times a second. Ranks' progress is the bytes that the kernel says they have read, so it needs no help from Python or from a rival, and misses what they map.
Traffic is that of the network device, so it includes headers, and does not depend on the build's own counters.
