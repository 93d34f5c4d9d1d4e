# Following the trail of faster nodes

## The problem

`import` with a recorded order took 9.6 s on one node and 12.0 s on 16. Each front was made to log its waits. The
root's rank waited for 170 items and the others for about 630, and they ended 1.2 s after it. The difference was the
items of over 64 KiB, which are not pushed: each cost each node a trip up its tree, although the root had it already.

## Options

Only the last was built.

| option | why not, or why |
|---|---|
| push everything | Sharded input would go to every node. |
| push what an order or the import follower fetched, and libraries | It does nothing for other software, and an order may be the union of ranks that differ. |
| a parent pushes what two children have asked for | A quarter of the ranks want a fifth of `mixed`. And it comes too late for the first half of the children. |
| a parent judges each child by the samples that it withholds | Each stripe learns alone, from an eighth of the evidence, and each sample is a round trip. |
| **tell all nodes of each first use, and let each pull** | Only a node knows what its ranks read. Pulls already have windows, priorities and recovery, and nothing is sent twice. |

A node lists the large items that others used before it asked. When its ranks have taken 12 of the last 16, it fetches
up to 128 more, or 64 MiB. What it asked for first itself is no evidence, or a rank's own reading ahead would convince it.

## What it gave

Waits on other nodes fell from 630 to 270, and they ended 0.1 to 0.3 s after the root's rank (one run each, on a busy
machine). Then the front learned to warm modules, libraries and whole directories, which hides the same round trips
where it can foresee them. So the trail was raced again, against a build in which it never convinces.

| seconds | with the trail | without |
|---|---|---|
| 16 machines, 3 ms round trips, fan-out 2: `import` with an order | 9.99, 10.18, 10.74 | 10.14, 10.32, 10.56 |
| the same: `stack` of 4,000 files and 600 MB | 9.21, 9.58 | 9.20, 9.61 |
| the same, with every fourth rank 10 s late | 13.27, 13.48 | 13.92, 13.94 |
| 16 nodes of one busy machine, 500 scattered files of 64 KiB to 1 MB, all in step | 3.09, 3.24 | 2.98, 3.05 |
| the same, for ranks that are 4 s late | 0.38, 0.43 | 0.91, 0.92 |

It gains nothing for nodes that are in step, which all wait for storage. It stays for nodes that are behind, and for
programs whose next file the front cannot foresee. With either build, the median rank of `stack` on those machines
ends within 0.2 s of the root's own.

## What went wrong

**One file is no pattern.** With shuffled input and late ranks, 8 nodes received 8,994 MiB against 8,286 without the
trail. Sixteen chunks of one file were enough to convince. The steps must now span four files: 8,312 and 8,323 MiB.

**Pushes that went round.** In one run on real machines every node received 167 MiB too much, the root included. It
had begun to follow a parent just before its election, so each push of that stripe came back to it, until the 64 hops
ran out. A root now ends such a push, and stops following.

## What is left

A relaying node's cache process spends about a third of its time in Go's scheduler, waking threads. Giving each one
core took the sum on 16 nodes from 67 to 54 CPU seconds, and two cores to 60, with no clear change in the launch's time
(10.3, 9.9 and 11.0 s, on a busy machine). A fast link needs several cores, so that was left alone. Pushes are not held
back to be sent together: ranks and their warmers now mostly wait for an item by the time that it is fetched.
