# On slow links, losing the root node just after the hold gives EIO on healthy nodes

Case: `root-lost-after-hold-gives-eio`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- **Kind:** needless error, at 8b7be746.
- **Promise:** C15 (the majority only waits), C20, B11.
- **How it shows:** Eight nodes with links of 80 Mbit/s declare 128 ranks each, and are held for 176 MiB, under a quarter of their caches. 112 readers on each node read it in that node's own order. The root node is killed 2 s later. Healthy nodes get up to 24 `EIO` each, at 25 s.
- **Runs:** 2 of 2, and 2 of 2 with 128 readers. With 128 MiB and 24 to 64 readers, 1 of 5: the slowest read went from 11-17 s to 18-26 s. No EIO in 4 runs with ordered reads, shards or 8 readers. **Control:** no crash, 0 of 3, but the slowest read takes 20 to 24 s. **So the control has little margin**, and the machine's load average was over 100.
- **Cause:** (inferred) `readers.judge` (`root/hold.go`) counts only what has yet to cross the root's link, and aims at 15 s. It leaves out the time to spread the preloaded chunks to every node, so reads with no fault already pass that. The loss then adds 40 to 60 refetches and the new replicas, on the same full links. In one run the new root was also deposed as "stuck" (see `full-link-fetches-twice`).
- **Suggested fix:** Count the nodes' own links in the hold, and keep a margin for one change of root. Put mending off while ranks' reads are overdue. Or state it as a limit.
- **Script:** `rig/machines root-lost-after-hold-gives-eio.py`
