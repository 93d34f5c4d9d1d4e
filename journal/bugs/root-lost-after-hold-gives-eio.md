# On slow links, losing the root node just after the hold gives EIO on healthy nodes

Case: `root-lost-after-hold-gives-eio`. Status: open.

**Found by** an independent tester (a model), whose note follows.

- **Kind:** needless error, at 8b7be746.
- **Promise:** C15 (the majority only waits), C20, B11.
- **How it shows:** Eight nodes with links of 80 Mbit/s declare 128 ranks each, and are held for 176 MiB, under a quarter of their caches. 112 readers on each node read it in that node's own order. The root node is killed 2 s later. Healthy nodes get up to 24 `EIO` each, at 25 s.
- **Runs:** 2 of 2, and 2 of 2 with 128 readers. With 128 MiB and 24 to 64 readers, 1 of 5: the slowest read went from 11-17 s to 18-26 s. No EIO in 4 runs with ordered reads, shards or 8 readers. **Control:** no crash, 0 of 3, but the slowest read takes 20 to 24 s. **So the control has little margin**, and the machine's load average was over 100.
- **Cause:** (inferred) `readers.judge` (`root/hold.go`) counts only what has yet to cross the root's link, and aims at 15 s. It leaves out the time to spread the preloaded chunks to every node, so reads with no fault already pass that. The loss then adds 40 to 60 refetches and the new replicas, on the same full links. In one run the new root was also deposed as "stuck" (see `full-link-fetches-twice`).
- **Script:** `rig/machines root-lost-after-hold-gives-eio.py`

**Two causes are fixed.** Both were found in simulation.

- Requests that had waited at a node for the next root node were not referred to replicas when it became that. [So they all crossed its link](requests-cross-new-roots-link.md).
- The new root node got its own ranks' chunks with no window, and hedged each as if it were small. It took 206 MiB where others took 150, and its slowest call took 24 s for 20.6.
  It now asks the replicas as other nodes do. `TestANewRootGetsItsOwnRanksChunksOnce` shows it.

**The script still fails,** in 3 runs of 5 on a machine with a load of over 400, with 1 to 6 errors. With no fault its slowest read takes 25 s too, so a third cause is left.
Each node's link needs 14 s for what it lacks. Its reads queue at many nodes, later ones overtake the first, and the slowest takes as long as all together.

**Tried** in aa70f245: ranks' own chunks pass the window of prefetches, in order. In simulation the slowest call fell from 20 s to 15 with no fault, but only from 20.6 to 19 with the root node lost.
And two chunks that hang at storage would hold up all of a node's others, since only the root node knows which have been fetched. It was removed.
