# Does the main job outlast its faults at full size?

**The question for a cluster.** The hold, the limits that spend a second fetch, and the ring have all been changed. On one machine, nodes share their cores, disks and links, and 200 GB does not fit.
With 40 machines and the full data, does any healthy node get an error, a call of over 30 s or a fourth fetch? With no fault, is anything fetched twice?

Earlier runs struck only during the hold. These have not been tried: a rack that is lost for good while ranks read their shards, a paused root node, and a job from a snapshot.
40 machines of 4 cores are the fewest whose disks keep two replicas of the input.

## The runs

Each column is **one run** on the same 40 virtual machines of 4 cores, with new data, by the command of [where-the-time-goes](where-the-time-goes.md) with `--cache-size 12GiB --plan-flag=--ranks=2000 --plan-flag=--readers=40`.
Traffic goes through tunnels that use their cores. No run had a control on older code. They cost 134 core-hours in all.

| | no fault | 8 machines cut off for good at 296 s | from a snapshot; the root's cache process paused at 170 s | the root's whole machine paused at 200 s | no fault |
|---|---|---|---|---|---|
| commit | 9cdcf12e | 9cdcf12e | f97c9487 | 690cbe30 | f697330a |
| the fault strikes | | as ranks read shards | as they load software | in the hold | |
| **the slowest healthy rank, s** | 393 | 446 | 315 | 452 | **398** |
| the hold ends: half; 90%; the last | 245; 245; 245 | 252; 252; 252 | 162; 162; 162 | 286; 286; 286 | 247; 247; 247 |
| software is loaded | 283; 308; 354 | 279; 297; 376 | 191; 213; 265 | 326; 388; 419 | 276; 290; 344 |
| shards are read | 318; 337; 393 | 366; 388; 446 | 225; 250; 315 | 361; 426; 452 | 306; 318; 398 |
| storage's operations | 474,000 | 547,000 | 322,000 | 495,000 | 483,000 |
| wrong answers; errors on healthy nodes | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| the slowest call, s | 6.2 | 14.3 | 0.7 | 1.0 | 0.7 |
| most fetches of an item; second fetches | 2; **4** | 2; 19,979 | 1; 0 | 2; 102 | 1; 0 |

**The answer is yes, in these runs.** No healthy node had an error, a call of over 30 s or a third fetch.

- The first run fetched four chunks twice with no fault. A node had stepped back for its slow link, and the root probably hung up on it in mid-chunk. [That was mended](age-spends-no-fetch.md). One clean run does not prove the cause.
- The lost rack was eight neighbours, which held both copies of most of their share. So a tenth of the input was fetched again.
- The pause in the third run hit one process, when nearly all had been fetched. It says little, so the fourth paused a whole machine in the hold. A root that is lost just after the hold, on slow links, [still gives errors](bugs/root-lost-after-hold-gives-eio.md).
- The limit is storage's 160 s, so the last run is 2.5 times that, as at a7cbcbe9. In its hold the other machines' cores were 73% idle. While software loaded, the cache took 57% of them and ranks 20%. While shards were read, the cache, the network and the disks each took about a quarter.
  Its last machine lost 43 to 57% of its cores to its host, which made the tail of 80 s.
