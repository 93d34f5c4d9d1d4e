# What does the third set of changes come to on separate machines?

The replay's stages, the root's changes for shards, the one read-ahead rule, fronts that can be replaced and the rival root were each timed alone.
Only one build on separate small machines can say what they come to together, and whether a busy root is now left in place through 200 GB.
Eight machines run the stack and eight the input, as the targets ask, and sixteen the 200 GB, as [before](eight-machines-again.md). Each group has one more for storage.

## What they gave

`docs/figures.md` at fc9bc01 has each run. The columns are of different machines, so a small difference says nothing.

| medians | target | f048887 | cacdaf1 |
|---|---|---|---|
| a later launch from a snapshot, over staging | 0.5 | 1.03: 17.8 s | 0.89: 18.6 s |
| a snapshot's first launch, over a later one | 1.25 | 1.41: 25.1 s | 1.50: 28.0 s |
| second launch | 27 s | 30.3 | 27.3 |
| first launch | 77 s | **75.0** | 79.3 |
| a node's CPU in a later launch | 35 s | **31** | **31** |
| the stack and 16 GB in shards, over the root's link | 1.2 | 3.1: 53.3 s | 3.0: 52.8 s |
| the stack and 200 GB, on 16 machines | 1.2 | 1.9: 346 s | 1.8: 295 s |
| shards alone; their traffic | 1.2; 2.2 | 1.8: 24.2 s; **2.12** | 1.27: 24.7 s; **2.07** |
| input that every rank reads; its CPU seconds a GB | 1.15; 3 | 1.45; 3.1 to 3.5 | 1.40; 3.1 to 3.6 |

With misses known, the yardstick's slowest machine took 13.2, 10.6 and 11.2 s. That allows a later launch 15.9 s, so it misses that too, and is 3.1 times the links' limit.

**Most rows did not move beyond the machines' own noise.** Shards took the same seconds against a slower link, and 200 GB fewer against a faster one. The [gain of even queues](root-machine.md) shows only where the builds took turns.

Two things were worse, and neither was traced. The first launch missed its target in two runs of three, with a tenth more CPU, though staging was slower here too and one machine shows no loss. With 200 GB the slowest call took 13.8, 2.7 and 10.9 s, where it had taken 2.4.

## A wrong guess

I had taken the root's small count of sent bytes for a late change of root. `tcbench` stops counting a machine when its own ranks end, which was 40 to 70 s early. Other machines made 1% of the operations, and nothing was fetched twice.
The root's machine is still 76% busy and the others 36%, and the last rank still has its stack only after 70 s.
