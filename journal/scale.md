# From 8 machines to 960

All runs were on small virtual machines whose traffic goes through tunnels on their own cores, with a round
trip of 2 to 3 ms. The current figures are in `docs/figures-many-machines.md`. This is what each step showed.

## One tree or several

`input` of 256 MB to 16 namespaces at 500 Mbit/s, floor 4.1 s, single runs on a busy machine:

| trees | seconds |
|---|---|
| the baseline, 75990da: one tree, fan-out 8, no reading ahead | 38.3 |
| `--stripes 1` | 32.3 |
| `--stripes 1 --fan-out 2` | 10.5 |
| 7 stripes, fan-out 8 (the default) | 8.2 |
| `--fan-out 4` | 7.6 |

A binary tree gets most of the gain, but is 14 deep at 9,600 nodes, and every cold lookup pays the depth.
Fan-out 4 was within the noise of 8. Cut-through forwarding, other chunk sizes and compression of live data
were not built.

**Stripes still reach only about half to 70% of a capped link.** Each node sends and receives 1.0 times the
input, so the trees are balanced. These were tried on 16 machines, and were not the cause:

| guess | test | result |
|---|---|---|
| the window is too small | 192 MiB in place of 48 | 20.8 s against 22.2 s |
| BBR holds flows back | cubic, three runs each on a quiet machine | 19.3 to 21.0 s against 17.4 to 21.8 s |
| keepers' copies delay ranks' | send them last (a11358b) | 12.9 and 10.3 s against 12.9 and 12.5 s |

What the traces show is one node's eight children waiting together on one chunk, while links stand a third idle.
Every link is needed at 100%, so time lost anywhere is never made up. [capped-links](capped-links.md) found one
cause of it.

The third guess did harm. With copies sent last, 200 GB on 64 machines fetched 277 chunks twice with no fault.
The likely cause is that full links starved the copies past the 20 s for which the root shields an item. They are
level with reading ahead again.

## Ranks in step

At 40 nodes on one core, a node received 4.9 MB for 2.5 MB of files. Every rank asked for an item just as it was
being pushed. A parent now remembers what it has just pushed to each child, and nodes receive 1.00 times the data.

Such a machine spends its time switching: 950,000 context switches for 4,000 file reads, many of them from the Go
runtime's monitor thread. A timer slack of 1 ms cut the launch from 15.4 s to 10.3 s. It was not kept, since it
helps only a test that crowds nodes onto a core, and would delay that thread on a real node.

## Latency, not storage

Full `stack` from live storage on 64 machines had not finished after 200 s, with storage two thirds idle. On one
machine nothing had shown it. Each directory and each large file cost the ranks a trip to storage and down the
trees. The root cannot push large files, since it cannot tell whether all nodes want all files or each its own.
A node can tell, so the warmer that had been built for saved snapshots now runs on live trees too.

| 5,000 files, 2 machines, floor 8.4 s | seconds |
|---|---|
| the root's guesses and sweep | 19.8 |
| and the warmer | 14.8 |
| the warmer without the root's sweep | 15.7 |

The same held for a saved snapshot: 54.2 s on 64 machines, where staging an archive took 42.7 s. Fetching the
whole file in order, once ranks read it wholesale, took a 2 GB tree on 2 machines from 14.7 s to 10.4 s, against
10.7 s for staging.

## 9,600 nodes

Nothing new broke. Two mistakes were in the test. Finding the victim by `status` takes 8 s when 40 nodes share each
core, so faults on 240 machines landed at the end of the launch. And a fault at a fixed time misses a launch that
starts late. On 960 machines, faults were timed on the victim's own machine.
