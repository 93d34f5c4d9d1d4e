# Do the gains hold together on eight machines?

The node, memories, the sweep, the root's window, read-ahead and the hold were each changed and timed alone, mostly on one machine.
One machine has no links that cost CPU, and too few cores for eight nodes of four. So only separate machines can say what the changes come to together, beside the limits and staging.
The targets are stated for eight machines. Eight run the stack and eight others the input, and each group has one more for storage.

## What they gave

[The figures](../docs/figures.md) have each run, at d28a1fb. Only the target for the traffic of shards is met.

| | target | median of three |
|---|---|---|
| a later launch from a snapshot, over staging | 0.5 | 1.28: 23.1 s against 18.1 |
| a snapshot's first launch, over a later one | 1.25 | 1.68 |
| second launch, over storage's floor | 1.2 | 1.57 |
| first launch | 1.2 | 1.43 |
| a node's CPU in a later launch | 35 s | 40 s |
| the stack and 16 GB in shards, over the root's link | 1.2 | 3.3 |
| shards alone; their traffic | 1.2; 2.2 | 1.63; 2.13 |
| input that every rank reads; its CPU seconds a GB | 1.15; 3 | 1.32; 3.5 |

Afterwards f5588d3 ran on the same machines. It took 39.6 and 38.3 s for the shards, which it carried 3.4 times, and 44.1 and 45.0 s where every rank reads all. So shards gained, and the other did not.
The yardstick, a real `import` and a first launch's memory were not measured in this sitting.

## What is left

- **The root's machine ends last.** In a first launch it took 82 to 103 s, and the median rank 78 to 84. It used 146 to 184 CPU seconds, and another node 115 to 124. In a second launch the median rank was 4 to 6 s ahead of the slowest.
- **The stack and the input still add up** in a job of 32 ranks, which is too small to be held. The stack took 35 to 37 s beside the input, where alone it takes 23 on the other eight machines. The rest of the input then took 23 to 28 s. No profile was taken.
- **A later launch was level with staging [on four machines](small-machines.md), and is behind it on eight.**

## The figures that these replace

A build shortly before 4bc25d9 still unpacked snapshots. It ran on other machines, so only ratios compare.

    --workload stack --size full --method floor,live,remembered,snapshot,snapshot-remembered,stage

| the full stack, 16 machines | times | limit | ratio |
|---|---|---|---|
| first launch | 133.8, 95.7, 106.4 | storage: 64.1 | 1.7 |
| second launch | 47.3, 50.3, 49.8 | storage: 22.2 | 2.2 |
| saved snapshot, its first launch | 61.9, 85.1, 85.3 | links: 10.0 | 8.5 |
| saved snapshot, a later launch | 35.9, 38.8, 40.8 | | 3.9 |
| staged archive | 35.1, 36.2, 34.2 | | 3.5 |

A warm local disk takes 8.3 to 8.9 s, and a bare FUSE server with everything in memory 13 to 30. The machines' CPUs set these times.

On one machine, with 8 nodes and 4,000 files, unpacking's removal and the fixes of that time had cost this. A snapshot's first launch there now takes 3.6 to 3.8 s.

| seconds, in three runs | 4be865c | 862db29 | operations at 4be865c | at 862db29 |
|---|---|---|---|---|
| first launch | 9.9, 8.2, 9.1 | 10.0, 10.8, 10.3 | 13,370 | 13,440 |
| second launch | 3.9, 3.4, 3.9 | 7.6, 7.9, 8.0 | 4,570 | 5,130 |
| saved snapshot | 1.6, 1.6, 1.7 | 6.5, 8.0, 7.0 | 320 | 420 |
