# What grew between 231 nodes and 9,625?

With 77 nodes to a machine, the last of 9,625 was ready after 11 to 15 s, against 2 to 6 s for 231. The root held 717 connections, and the median cache process took 1.7 times the CPU.
Runs here are of `--workload stack --nodes 77 --files 400 --bytes 10MB --cache-size 64MiB --start-delay 3s --chdir`, on machines of 4 cores, one each unless several are given.

## The first guess was wrong

I expected costs that follow the length of the node list. One machine's 77 nodes, alone in a job of 9,625 and in one of 231, took 74 and 62 ms of CPU each. Decoding the list
was 4 ms, the topology 3, and handshakes with more parents 6. A node spends 800 ms on the launch, so these stay.

## What it was

| cause | how it showed | change | gain |
|---|---|---|---|
| The benchmark piped the job file to its nodes. None could show that it was new, so the ledger began with a roll call of *every* node, and sent each 8 bytes for each other. `run` never does. | the root's log; 78 kB a node in the ledger's simulation | the benchmark writes the file, with its directory of starts | 924 nodes had a leader after 1.4 s, against 2.3 and 3.0. This mends the measure, and not the product |
| The first candidate went round each relay that had been silent for 0.4 s, though most were only starting. | 9,625 simulated nodes that start over 5 s: 588 links at the root | in the first pre-vote it waits 2 s for one that has yet to answer | 83 links. The leader comes at 3.7 s and not 3.0, which is still before the last node |
| Go's monitor thread wakes every 20 µs in each busy process. | 15% of the nodes' CPU samples | 1 ms of timer slack, where a machine has more nodes than cores | 231 nodes: 33.9 s to 27.0 live, 22.7 to 18.1 from a snapshot. 924: 51.8 to 34.1. The slower runs came first, on colder machines |
| A regular expression searched every byte of each uncompiled Python file. | 14% of the fronts' samples | look for the word `import` first | 3% of them |
| The end report, progress and `status` sent every node's JSON through one node, about 500 bytes each. | by reading | each hop merges its children's summaries | not timed |

The timer slack was [once turned down](scale.md#ranks-in-step) since it helps only crowded machines. That is still so, and a machine with one node is left alone.

Waiting longer for late relays in *all* rounds of the first term failed. A leader that hears nothing new for 1.5 s resigns, so one dead relay could unseat it in a small job.

| 38 nodes on one machine, from a snapshot; twelve runs on four machines, in turn | least | median | most |
|---|---|---|---|
| 4be865c | 11.8 | 13.2 | 15.1 |
| e9be6a9, which also has the new miss path | 4.6 | 5.6 | 6.5 |

## On 125 machines

The 231 nodes ran half an hour earlier, on other machines and an earlier commit, so the ratios are rough. No run had an error or a wrong answer.

| seconds | 231 nodes | 9,625 at 966dbf4 | ratio |
|---|---|---|---|
| slowest rank, live | 27.0 | 35.4; 46.0 as the first run on new machines | 1.31; 1.70 |
| from a snapshot | 18.1 | 29.6 | 1.64 |
| the median machine is done: live; snapshot | 25.7; 17.1 | 24.1; 17.1 | 0.94; 1.00 |
| the median node is ready: live; snapshot | 2.8; 3.2 | 3.2; 4.2 | |
| the last is: live; snapshot | 6.1; 5.9 | 11.5; 9.0, and 29.1 in the first run | |
| the median cache process's CPU: live; snapshot | 0.23; 0.06 | 0.28; 0.09 | 1.2; 1.5 |
| connections at the end: the root's; any node's most | 63; 73 | 47 to 49; 89 | |

**The target of 1.15 is missed for the slowest rank**, and met for the median machine. The same work took the 125 machines from 10 to 30 s. Whether the slowest are slow
in themselves, or by their place in the trees, was not separated: that needs each of them timed in a small job too.

## What is left

- **"Last ready" mostly measures the ranks.** The first nodes' ranks take the cores from those still starting, so the last node is ready at twice the median's time, at any size.
- **The slowest machine sets the time.** Twelve machines were done in 26.8 to 34.1 s, with a median of 28.6. Three took 23.0 to 27.0.
- **The median cache process works more because work is spread.** Three machines have two stripes, and twelve have more. The median's CPU rose 1.39 times, and the mean 1.20.
- Packages' initialisers are 4% of the nodes' CPU, and compiling regular expressions a quarter of that. Making those lazy was not worth ten files.
- The guard of a tree in place looks ten times a second, which is 5% on a crowded machine. That period bounds how long a moved bind goes unseen, so it stays.
