# Runs of 16 chunks lengthen a hold that the readers' links limit

Case: `runs-slow-link-bound-hold`. Status: open. It costs time only, and has no script, since only a timing shows it.

**Found by** an independent tester (a model), who aimed at [the runs](../after-the-hold.md#three-mends).

    tcbench netns --machines 9 --link 300Mbit --compute --workload parts --bytes 1GB --files 1 --cache-size 1GiB --plan-flag=--readers=8 --plan-flag=--ranks=4000 --plan-flag=--deadline=8s --plan-flag=--cache-memory=64MiB

| builds in turn, on one busy machine | plain turns | runs |
|---|---|---|
| the hold, s, with only that line changed | 6.9, 7.1, 6.1 | 10.3, 10.2, 10.7 |
| the slowest rank, s | 13.7, 14.4, 13.2 | 17.0, 16.9, 17.8 |
| storage's operations | about 1,890 | about 1,470 |
| the hold with `--cache-memory 512MiB`, s; plain turns are a7cbcbe9 | 6.8, 6.1 | 8.4, 8.5 |

**Likely cause.** The walk takes a file's chunks in order, and the root lets only so many bytes wait for replicas (`MaxUnkept`). Those span few runs, so few readers send at a time. It was not traced.

**Why runs stay.** Where storage's operations are the limit, as in the main job, they shortened the hold from 248 s to 206.

**Not tried.** Runs of no more than that window divided by the number of readers, and a walk that takes several runs in turn.
