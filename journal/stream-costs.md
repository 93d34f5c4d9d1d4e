# Where do a stream's seconds go on small machines?

Eight machines of 4 cores read 12 GB in step in 1.32 times what the slowest downlink needs, with 3.5 CPU seconds a GB on a node. The targets are 1.15 and 3. **Both are still missed.**

One large machine cannot say why, since its links cost no tunnel and its memory is warm. The question for separate machines was whether the slowest is short of CPU, of requests on their way, or of a sender.
It is short of CPU. In a good sitting the cores were 10 to 15% idle, and the host took another 9%. In a bad one the host took up to half of the slowest machine's time.

## The account

CPU seconds for each GB that a machine receives and sends on, from 8 s of `perf` on one machine of the bad sitting, with the changes below, and the first trial after them.

| part | | of which |
|---|---|---|
| the machine's tunnel, with its kernel threads | 3.4 | |
| the cache process | 2.5 | sockets 0.7, opening 0.46, sealing 0.28, scheduling 0.39, the copy into the arena 0.09, digests 0.08, the disk 0.05 |
| four ranks | 1.6 | |
| the front | 0.8 | the kernel's copy 0.25, its own copy and digest 0.16, scheduling 0.14 |
| the helper | 0.8 | taking pages 0.43, of which zeroing 0.13; dropping them 0.16 |

In the good sitting, with 3.3 for the node, the parts come to about 8. Four cores less the host's share then allow 450 MB/s, where plain TCP's mean uplink was 430 to 470. So even perfect overlap would only reach the limit, and no part of ours is over a twelfth of the whole.
I expected fresh memory to matter. In mid-stream it does not: the arena and the page cache's trail are touched once, and cycle after that.

## What was kept

| change | gain alone |
|---|---|
| a popular item is sealed once for all children | sealing, on 8 namespaces: 0.12 CPU seconds a GB, where opening takes 0.28 and sealing took as much. `BenchmarkHop` with 7 children: 0.94 and 0.98 for 1.05 and 1.12. It costs a parent up to 32 MiB |
| the pager joins adjoining ranges | the helper, on one node: 0.74 for 0.98, one run each. That run's ranks were cheaper by a quarter too, so this may be noise. The spinning on the file's lock, 0.10, left the profile's top ten |
| a large item goes in four parts | a message or a small urgent item waits for 256 KiB of it, where it waited for 1 MiB. Not timed |
| the root copies only a piece's blocks | 14 µs for 1,300, for 4 KiB of a cold chunk |

[Sealing once](records.md) had been rejected, since a slow child would pin memory. A ring of fixed size settles that: if the oldest parcel is still being written, the next part is sealed privately.
A parcel's key is its process's, and its nonce comes in a record of the connection. So it cannot be replayed or moved, and no key outlives the process. Relays lower the gain, since each seals anew.

`tcbench machine --workload input --files 12 --bytes 12GB --ranks 4 --compute`, in turn, in the bad sitting. The mean uplink needed 33.3 s, measured once.

| | slowest node, seconds | median | CPU seconds a GB |
|---|---|---|---|
| adc8a08 | 58.0, 60.2 | 53.4, 53.4 | 4.45, 4.28 |
| fd4f386 | 45.8, 56.8 | 43.5, 52.4 | 3.94, 4.20 |
| and others forward for a node that is behind | 55.7, 58.1 | 53.7, 56.0 | 4.29, 4.23 |
| that, with `SO_RCVLOWAT`, and the front's reader answering the helper itself | 48.4, 57.8 | 45.7, 49.9 | 4.01, 4.14 |
| that, with 1 MiB unsent in a socket instead | 47.1, 64.5 | 41.6, 55.2 | 3.80, 4.23 |

With a parent killed 4 s into 600 MB, 8 namespaces at 500 Mbit/s took 15.4 s, and adc8a08 14.7. With one paused they took 14.2 and 14.6. That is one run each, with no error and no second fetch.

## What was tried

None of these was committed. The good sitting had 6 GB and a limit of 12.8 to 13.9 s. The two runs of adc8a08 each followed the measuring of that limit, and may have paid for fresh memory.

| on adc8a08 | slowest node, seconds | CPU seconds a GB |
|---|---|---|
| no change | 20.1, 24.5 | 3.75, 3.64 |
| joined ranges, one thread in the helper, and the front's reader answering it | 18.3, 18.3 | 3.29, 3.15 |
| no cipher | 18.1 | 2.96 |
| twice the room for reading ahead | 17.5, 19.1 | 3.26, 3.23 |
| all of those | 16.7 | 2.64 |
| no relays | 19.2 | 3.42 |
| 1 MiB unsent in a socket | 17.5 | 3.05 |

So even with no cipher the ratio stayed above 1.2.

- **Others forward for a node that is behind.** It counted as backlog each chunk, past 24, that its children had taken before its own ranks came to it. Simulated, that cut a slow reader's sending by a third, and cost uneven uplinks up to a point; with no allowance, two thirds and four points.
  On the machines the slowest nodes then sent 4.2 to 10.5 GB, where they had sent 8 to 10. They ended no sooner: one that sent almost nothing still got only 135 to 210 MB/s.
- **Not built:** opening straight into the arena (0.09), and a list of segments to save in place of the scan (0.03). `sendfile` from the parcels would spare the kernel's zeroing and copy (0.23), but nothing tells when it has let go of a page.
- **More connections to a peer** were not built either. One carries 1.2 GB/s on loopback, and seven peers together 3.5 to 4 on four cores. On the machines, three connections to each of seven peers carried 318 MB/s in one run, and one to each 800 to 910.

The largest part left that is not the kernel's is the cipher. Go's AES-GCM runs at 2 to 3 GB/s here, and does not use these processors' wider instructions.

## Software from a snapshot

The cache process of a later launch, with 2 GB in and out, took 5.6 to 7.3 CPU seconds before these changes. Sockets took 1.6, opening 0.9 and sealing 0.8.
First touches of the arena and of socket pages, writes of kept chunks, and scheduling took 0.5 each. Of those only sealing has changed here, and that launch was not timed again for it.

## Mappings and scattered reads

`mmap` on 8 nodes had seemed a tenth slower than at f5588d3. On 12 cores, with `--files 4 --bytes 1GB`, it took 1.71, 1.69, 1.55 and 1.51 s, and f5588d3 1.70, 1.56, 1.68 and 1.45. It does take about 70 MB more from storage.
On one node with 2 GB, `read` took 1.87 and 2.06 s, `mmap` 2.11 and 2.07, and `memcpy` 2.22 and 2.03.

`random` on 6 namespaces at 1 Gbit/s is to take three quarters of no cache's time. That holds only with four ranks a node. Its reads touch every chunk, and each chunk must reach a keeper, so the root's link needs 8.1 s and the start 0.9.

| seconds, by ranks a node | 1 | 2 | 4 |
|---|---|---|---|
| no cache | 6.2 | 12.2 | 24.3 |
| all nodes on 4 cores | 11.8 | 13.1 | 13.5 |
| on 8 cores | 10.4 | 10.5; later 10.9, 11.1 | |
| the root cuts what a keeper lacks | | 11.2, 10.8 | |
| that, and it leads its keepers by half of its arena | | 11.1, 11.1 | |

Those two carry the input 2.6 times where it was 3.1, and save no time. A slice probably waits behind the keepers' copies on the root's full link, so reads cannot overlap with them. Only putting those copies off would help, and a chunk would then have none.

The parts of the read-ahead rule that recognise streams, strides and seeks are [still separate](slices.md#one-rule). No attempt was made to merge them.

## Parcels were removed

Commit 2502c945 removed them, to make the product smaller. Every part is again sealed for its own connection, so a link has one kind of record, and no key but its own two.
By the figures above that costs 0.16 CPU seconds a GB, of about 8 on a machine, and gives a parent back up to 32 MiB. It was not measured again.
