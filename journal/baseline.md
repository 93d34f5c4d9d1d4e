# The baseline

**Commit 75990da is the baseline.** It is the first that did the whole job: one tree and no prefetch. It
serves saved snapshots too, which were not timed here. Today's benchmark times it:

    mkdir base && git archive 75990da | tar x -C base
    (cd base && CGO_ENABLED=0 go build -o treecache-baseline ./cmd/treecache)
    cp testbed/baseline/treecache base/    # translates today's flags, for first launches
    bin/tcbench local --treecache base/treecache --workload import --python ENV --nodes 16 --ranks 1,2
    bin/tcbench netns --treecache base/treecache --workload input --machines 16 --link 1Gbit

These runs were on a 32-core virtual machine that did nothing else, in turn with the runs of
[the first figures](first-figures-one-machine.md). Every answer was right, and each byte was fetched once.

| launch | slowest rank, seconds | storage operations |
|---|---|---|
| `import`, 16 nodes | 24.17, 25.10, 31.37 | 14,620 |
| `import`, 16 nodes of 2 ranks | 24.95, 25.68, 26.51 | 14,619 |
| `input` of 1 GB, 8 machines on 1 Gbit/s | 46.51 | 1,963 |
| the same, 16 machines | 74.91 | 1,963 |
| the same, 30 machines | 74.52 | 1,963 |

With one tree, a parent's link is shared by its children, so `input` takes about the link's time for each child.
Full `stack` was not timed on this commit.
