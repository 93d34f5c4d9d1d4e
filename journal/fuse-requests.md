# What a FUSE request costs

One rank's `import` makes 6,204 lookups, 4,498 reads, 2,074 terminal ioctls and 570 directory reads, with
opens, closes and extended attributes already switched off. The ioctls are the only ones that each further
rank repeats, and FUSE has no way to switch them off. They all come one after another, so latency is what counts.

The work is not the cost. Reading 40,000 small files took 7.4 s, and 2.3 s with rank and server pinned to
one core: waking an idle core of this virtual machine takes some 60 µs, and each request does it twice.
go-fuse's server adds a third, since it starts a new reader whenever the last one takes a request.

## The race

Three runs each, in turn, on a machine whose load came and went. Storage was local disk. go-fuse's server is
the mount as of commit 26501cd, and c0beb89 replaces it.

| server | µs a miss | live `import`, s |
|---|---|---|
| go-fuse's | 102, 92, 77 | 6.8, 6.3, 6.8 |
| one reader that answers in person | 26, 40, 48 | 6.5, 6.2, 5.3 |
| the same, polling for 1 ms after each request (kept) | 28, 19, 28 | 6.1, 5.6, 4.3 |

The reader hands over only when a second request is queued, or when its own must wait. It learns of the wait
from the request's context, since whatever keeps the deadline has to call `Done`. go-fuse still decodes and
encodes the protocol. The price is our own handshake with `fusermount`.

Polling stops unless `/proc/loadavg` shows a quarter of the cores idle, so it does nothing on a full machine.
Polling for 100 µs gained nothing on `stack`: the rank's own work between requests takes longer than that.

## Tried or weighed, and left out

| lever | result |
|---|---|
| hand over before every large read | 11.3 s against 11.5 s for 4 GB of `input`, on a busy machine |
| kernel read-ahead of 512 KiB or 1 MiB (root only) | 1.0 to 1.2 GB/s against 0.6 to 1.1 in noise; `import` made 25% fewer reads, but of 30 to 47% more bytes |
| `GOMAXPROCS` of 1 or 2 | 7.6 s and 7.9 s against 7.4 s |
| FUSE over io_uring | not tried: the kernel has it switched off, and only an administrator can change that |
| READDIRPLUS | not tried: live attributes cost a fetch each, and an `import` uses few of the names that it lists |
| storing small files into the page cache | unsafe: see [kernel-lookups](kernel-lookups.md) |

## A deadline for each request is not enough

The kernel retries a page whose read-ahead failed, and each rank queued for the page then tries in its turn.
The client makes that safe for one item, by counting from its first waiter. But a saved file that cannot be had
from its snapshot is next tried on live storage, which is another item. With storage stalled, a read failed
after 50 s. The mount now remembers for a second which name or range has failed, and lets a request for it have
only what is at hand. `TestRanksQueuedForAStalledPageAllGetTheirErrorInTime` failed before and passes now.

## Misses behind the warmer's reads

For an ordinary user, full `stack` from a snapshot spent 11 s on its first 40,000 misses, and 1.5 s on each 40,000 once the sweep was done. The one reader was decoding
the warmer's small files in person, and handing over before its large ones. Those reads now go straight to workers. A lookup no longer hands over to wake another reader either.

| seconds, on 24 cores | before | the warmer's reads go to workers | and lookups never hand over (kept) |
|---|---|---|---|
| one node, always polling | 21.02 | | 18.18, 19.16 |
| two nodes | 23.02, 24.73 | 21.94, 23.42 | 23.03, 22.64 |
| six nodes | 29.41 | | 31.18 |
| 100 shuffled ranks on one node, live, 50 misses a file | 6.06, 5.97 | 5.76, 5.79 | 5.37, 5.07 |

With four cores to a node, all of them are busy during the sweep, and nothing is gained. A sweep of one or two readers only spread the loss out: 30.16 and 29.23 s.
Eight nodes on a quiet machine took 34.58, 32.12 and 31.89 s, against 43.23, 35.48 and 33.70 before.
