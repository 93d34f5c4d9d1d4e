# One plan, kept by each node

About ten mechanisms guessed what ranks would read next. The root and each node's helper both followed imports, both judged
whether directories were read whole, and both swept. All of the root's state was lost with it, and most of the mechanisms could be
switched off with every test passing. Which of them pay, and where should the rest live?

All figures are from a 32-core machine that eight other jobs kept at a load of 20 to 600. Launches that wait for the stand-in's 2,000
operations a second still repeat within about 5%. Differences below that mean nothing here.

## What each was worth

Commit f18f5e6 with one mechanism switched off; an ordinary user; seconds, the median of three. `stack` is 4,000 files and 600 MB on 2 nodes, and `mixed`
is small, on 4. The others ran on 2 nodes: R loads ggplot2, dplyr and data.table; Julia loads Pkg and two libraries; and the MPI program
starts Open MPI, PETSc, ADIOS2 and GDAL, which are 139 libraries. Those three come from conda-forge, and were served in place.

| off | `import` | `stack` | `mixed` | R | Julia | MPI | verdict |
|---|---|---|---|---|---|---|---|
| nothing | 9.4 | 7.7 (a) | 1.85 | 4.0 | 5.8 | 1.27 | |
| the root's follower of imports | 9.4 | | | | | | deleted |
| the node's follower | 10.3 | | | | | | kept |
| both | 21.5 | | | | | | |
| the loader's libraries | 10.4 | | | 4.0 | 6.0 | **1.91** | kept |
| the MiB around a page fault | 9.9 | | | 3.8 | 6.2 | 1.35 | deleted (b) |
| reading ahead in large files | 10.1 | 7.7 | 1.91 | 3.9 | 6.0 | 1.39 | kept |
| the rest of a directory | (c) | **8.8** | 1.86 | (c) | (c) | (c) | kept |
| the sweep of files | (c) | **8.35** | 1.80 | (c) | (c) | (c) | kept |
| the sweep of directories | (c) | 8.2 | **2.22** | (c) | (c) | (c) | kept |
| large files' content | (c) | 7.9 | 1.95 | (c) | (c) | (c) | kept as part of the rule |
| runs of names, and "three quarters used" | | 7.6 | 1.81 | | | | runs kept (d) |
| bare entries | (c) | 7.6 | 1.88 | (c) | (c) | (c) | deleted (e) |
| warming whole directories | (c) | 8.0 | 1.85 | (c) | (c) | (c) | deleted |
| pushes; the trail | 9.9 | 7.9; 7.7 | 1.89; 1.89 | 4.0 | 5.8 | 1.31 | deleted (f) |
| the measured depth, for a fixed 8 | **10.9** | 7.8 | 1.86 | | | | kept |

- (a) Its own runs were 7.66, 8.65 and 8.69, always first after other work. Three switches that cannot matter here gave 7.6 to 7.8 in all nine runs.
- (b) Between 5% better and 7% worse, with no order across the runs.
- (c) Switched off together, these gave 9.65, 3.8, 5.7 and 1.31: nothing.
- (d) They do nothing for these workloads. But `cat dir/*` on 1,500 small files takes 2.6 s with them and 4.8 without, and that is how data sets are read.
- (e) The price: small `walk` takes 6,400 operations and about 4 s, where it took 2,400 and [about 2](storage-operations.md#files-that-nobody-reads).
- (f) Over loopback a round trip is nearly free, so this row cannot show what pushes are worth on a network. Nodes now ask early for the same items.

I had expected to delete the loader's guesses, as the design did. They are a third of the MPI program's start.

## Where the plan lives

| option | for | against |
|---|---|---|
| the root makes one stream, publishes it in the ledger, and nodes follow it | each module is parsed once in the job | the root cannot read a saved snapshot, so nodes would need a follower anyway; it cannot see reads, so it needs word of every use; sharded input must be kept from nodes that do not want it |
| **each front keeps one agenda, and asks** | one follower; exact knowledge of its own ranks; no pushes, marks or notices; a new root is just asked again | every node parses the same modules, for about 0.3 CPU seconds |

Only the second was built. The second row of the first table decided it: with the nodes' follower running, the root's added nothing.

Two things stay at the root, since only it can keep storage busy without sending anything to a node: replaying an order, and the sweep. The order travels in
the item that starts the job, so every node and every later root has it. A node asks for a sweep by asking for an empty item named after a directory that it has used whole.
That is also how the root learns which of its guesses were used.

A node that warms a file can no longer see whether ranks read it. So guesses in directories are never warmed, and an earlier order leaves every eighth small file cold, as a probe that earns the node more of it.

| on the new code | with | without |
|---|---|---|
| warming, `import` from a snapshot, three pairs | 17.0, 13.8, 8.0 | 18.4, 15.1, 9.6 |
| warming, R remembered, the ranks' seconds | 2.23, 2.48, 2.41 | 2.87, 2.58, 2.60 |
| nodes follow the earlier order, the same | 2.23, 2.48, 2.41 | 2.49, 2.60, 2.57 |
| going on into the next file, and runs of names: 12 files of 24 MiB | 0.78, 0.72 | 0.91, 0.85 |

## What went wrong

- **The sweep starved the nodes' guesses.** It was allowed four more calls than they were, and all were counted together. So a rank waited for every file of `stack`, which took 10.3 s.
  Storage looked perfectly busy. Only a log of each fetch's urgency showed it.
- **Some node always meets three whole directories by chance.** One of four did in `mixed`, and the sweep doubled its operations. A node now waits for eight, and the sweep
  leads by 4 files for each one used, where it led by 32.
- **A remembered launch grew each time.** The warmer's reads of whole chunks passed for a stream, so each launch of R read and remembered 12 MB more than the last.
- **Under load the measured depth fell to 1**, since waiting for a core looks like waiting for storage, and storage ran at 60 to 85%. It now seeks the depth at which four stats in five queue, not half.
  I could not tell the two apart in seconds here. Commit e7b6cd1 has the other.
- Fewer steps at a time (8 or 16, not 32), and finding all libraries before reading any, changed nothing.

## Trips

On real machines a first `import` took 19 s with idle cores: each item that nothing foresees cost 10 to 40 ms there. So I delayed each of a front's requests by 15 ms, and logged what the rank
waited for. I had guessed that 32 steps at a time were too few, but 256 changed nothing, live or with an order. The time was in chains: a source and then its compiled twin, a directory and then its listing,
and 30 `*.dist-info` directories one after another.

| with 15 ms added | seconds | entries, listings and chunks that the rank was first to ask for |
|---|---|---|
| before | 17.3, 16.9 | 250, 49, 125 |
| twins, listings and small libraries asked for at once; directories of one kind listed (kept) | 13.9, 14.3 | 181, 0, 125 |

It costs no more operations. Replaying the log, to fetch the chunks on each side of a page fault would save 38 of 120 trips for 83 MB, which is no gain on a link of 110 MB/s. It was not built.

## Where it ends

| edae2e4 and now, in turn | before | now |
|---|---|---|
| `stack`, 8,000 files, 2 nodes; its operations take 13.2 s | 16.6, 16.2 | 16.6, 15.9 |
| `stack`, 4,000 files, 2 nodes | 8.2, 8.2 | 8.8, 8.6 |
| `mixed` | 2.17, 1.89 | 1.94, 1.77 |
| R; Julia; MPI, at a load of 45 | 3.9; 7.1; 1.5 | 3.7; 6.7; 1.6 to 1.9 |

The full `stack` on one node took 75.2 s in one run, which is 1.14 times its 132,104 operations. A first `import` on 3 nodes took 8.8 and 9.2 s, with 6.6 to 7.2 CPU seconds
on a node and 10.5 to 11.6 on the root, which also writes the launch's memory. Over half of that is the cache process, which moves 415 MB.

A small `stack` loses half a second while the habit is being established. From then on storage runs at its limit until it has nothing left. What remains is the [tail](sweep-depth.md), in which the rank is busy with its own misses.
On `import` it does so for 6 s. Then Python needs about 180 entries and 125 chunks that nothing foresees, one at a time: imports inside functions, and page faults in libtorch.

The mechanisms are fewer, but the code is not shorter: what was deleted about equals [what busy jobs needed](busy-jobs.md).
