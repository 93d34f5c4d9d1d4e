# What a streamed byte costs

The aim was 2 GB/s a node at 2.5 CPU seconds a GB, with four nodes on 32 cores. It was missed.

## Method

Four nodes read one file from tmpfs, as an ordinary user. Each rank reads 1 MiB at a time and checks a CRC. CPU is that of all the job's
processes, ranks included, for each node. `relay` is a bare chain with no cache. The switches for the races are in 838b99b.

The file is 4 GiB, and the machine was shared: from a fifth to a half of its cores were busy with other work. Two runs each, in turn.

| | GB/s a node | CPU seconds a GB |
|---|---|---|
| edae2e4 | 0.90, 0.84 | 5.7, 5.9 |
| now | 0.95, 0.98 | 6.8, 5.9 |
| without the pager | 0.82, 0.89 | 5.9, 5.7 |
| with no cipher | 0.99, 0.93 | 5.1, 5.3 |
| relay, TLS, page cache | 0.73, 0.66 | 3.9, 3.8 |
| relay, TLS, direct I/O | 0.72, 0.65 | 3.1, 3.3 |
| relay, no cipher, direct I/O | 1.10, 1.06 | 1.9, 2.0 |
| 8 ranks a node: edae2e4 | 0.53, 0.54 | 9.1, 9.7 |
| 8 ranks a node: now | 0.59, 0.68 | 10.1, 10.2 |
| one node, without the pager (four runs) | 1.11 to 1.18 | 4.0 to 4.2 |
| one node (four runs) | 1.68 to 2.06 | 4.6 to 5.2 |

So four nodes gained about a tenth, and use no less CPU. On a quiet machine, `tcbench` gave 1.0 GB/s for 8 GiB, and 0.7 with 8 ranks (22b7b0b).
Four nodes at that rate keep 24 of 32 hardware threads busy, so the machine is near its limit, though I did not show that nothing else holds them back.
In a busier sitting, the whole job took 6.4 and 6.6 CPU seconds a GB, 5.4 with no cipher, and 4.8 with direct I/O.

I expected dropping pages to save CPU, as fresh memory is [dear on virtual machines](fresh-memory.md). Here it did not, probably since other work kept
all memory in use. The pager is kept for its speed, which comes from moving work off the rank's thread. It has not run between real machines.

## Where it goes

From a profile, in CPU seconds a GB for each node. No one cost stands out.

| part | | of which |
|---|---|---|
| receiving | 1.3 | TCP 0.3, AES 0.3, copies and digest 0.4, storing 0.3 |
| sending | 1.2 | TCP 0.45, AES 0.3, copies and digest 0.4 |
| the mount's pages, taken and dropped | 0.95 | |
| FUSE replies | 0.85 | copy and digest 0.4 |
| the rank | 0.55 | |
| the Go runtime, the disk tier, the root's reads, ending | 1.5 | |

## The cipher

One connection over loopback, from and to cold memory, on a busy machine. Three runs of 1 GiB each, in CPU seconds a GB for both ends.

| | |
|---|---|
| TLS, a system call for each record | 2.75 to 3.61 |
| TLS, writes of 256 KiB (kept) | 2.05 to 2.66 |
| the same with a read buffer, as before | 2.57 to 2.80 |
| our own AES-GCM records of 256 KiB | 2.07 to 2.47 |
| plain TCP and one pass of AES-GCM, as for items that the root encrypts once | 1.45 to 1.52 |
| plain TCP | 0.94 to 1.14 |

Encrypting once wins a hop, but in the whole job even *no* cipher saves only a sixth, so it could save about an eighth. For that, items would have
to travel outside TLS in a framing of our own, and every hop would still need a keyed check, or a stranger could spoil a keeper's copy. It was not built.

Several streams come with the stripes. With `--stripes 1` the job ran at half the speed.

## The mount's page cache

Direct I/O is the largest single saving, and cannot be had. It is chosen in the reply to `open`, and the mount tells the kernel never to send one,
which spares each rank two requests a file. Before Linux 6.6 it also forbids shared mappings, and it makes each rank ask for each byte.

The kernel reads a FUSE file only 128 KiB ahead, which only root can raise, and takes the pages on the rank's own time. So the pager has the helper
read up to 16 MiB ahead and drop pages 256 MiB behind. Reads that the page cache answers are invisible, so it leaves out one page in each 2 MiB, and the
request for that page tells it where the fastest rank is.

- `FUSE_NOTIFY_STORE` and `FUSE_NOTIFY_INVAL_INODE` would need no helper. But both lock pages, and a front that is killed while it waits for a page that
  awaits its own reply never exits.
- A rank that comes back for a dropped page gets it from the arena or a keeper. The pager then keeps twice that distance, so a second epoch or a late
  rank costs one more transfer, and a third none.
- At first it dropped without limit. With caches smaller than the input, late ranks could then have used up its fetches, where the page cache used to serve
  them. Now it drops at most half of what the job can keep.
- The request for a left-out page at first read its chunk again, up to 16 MiB after the helper had. A small, full cache had evicted it by then, so one pass cost two
  fetches. The pager now keeps those pages, and leads by at most half of the node's budget for reading ahead. The same test showed that first in, first out needs twice
  the window, since chunks arrive out of order. A chunk that has been read now ages four times as fast.
- That test's cache of 16 MiB, with one fetch for each chunk, still gave an error in 9 of 749 runs on busy cores, and as often at fc9bc01e. A log of evictions showed that the chunk being read had gone.
  Two of the four frames had finished chunks whose holds a poll had yet to end, and four times an age of 0 is 0. A last fetch now waits for such a hold, and the age counts from 1. Together those left 1 error in 703.
  There, a chunk's end had been read before its middle, so it passed for finished. With that mended too, 850 runs had none.

## Compression

Small `stack`, live, on four namespaces, in seconds. It paid only at a speed that no cluster has, and bf21de8 removed it.

| link | with | without |
|---|---|---|
| 200 Mbit/s | 9.20 | 10.16 |
| 1 Gbit/s | 5.83 | 5.82 |

## One node and 200 GB

The pager stopped dropping after half of the job's caches, so a single node's page cache took the rest of the input, all of it fresh memory. A job of one node now drops to the end. No page is dropped twice, so
coming back costs at most one more fetch. With more nodes each could spend one, and the limit stays. The price is that a single node reads input that outgrows its cache, and would have fitted its memory, from storage in a second epoch too.

That was not enough. `tcbench local --workload input --compute`, on a quiet machine of 32 cores, one run each:

| | seconds | storage's floor |
|---|---|---|
| 200 GB (5b7f5f3) | 175 | 96 |
| 40 GB, with the disk tier dropping its own pages (33cd2f4) | 31.5 | 19.1 |
| the same with `--cache-size 1GiB`, and so no disk | 24.4 | 19.1 |

On one node every chunk is a last copy, so all of the input is written to the cache's disk, and the root waits for that. Letting chunks give way unwritten would make ranks that drift a few hundred MB apart refetch, and then
fail, so it was not built. With no disk, a chunk still costs 1.26 operations, since reads share a proving `stat` only while storage queues.
