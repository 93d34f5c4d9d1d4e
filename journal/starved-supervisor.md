# Why were healthy processes killed on an overloaded machine?

## The problem

A job of 20,000 nodes, 160 on each of 125 machines with 4 cores, failed with no fault. Its supervisors killed 3,671 cache processes and 2,535 fronts as hung, and healthy nodes had 137 errors.

The first guess was that those children had been starved. But a child that waits for a core [was already excused](supervisor.md#telling-hung-from-starved). A supervisor that waits for one was not.
A probe needed it to run several times within 3 s, and the child, which had nothing to do, looked as a deadlocked one does.
Each child has a session of its own, while `tcbench`'s supervisor shared one with all ranks, and Linux gives sessions equal shares.
No single kill was traced. The cause is inferred from the code, and from the kills ending once the supervisor had no part in the check.

Each kill then cost more. The replacement queued behind other nodes' first starts. After 22 s with no front the lifeline released the mount, even of a node that had no rank yet.

## Decisions

| question | kept | only reasoned about |
|---|---|---|
| how is a hang seen? | the child checks itself every 2.5 s, and adds to an eventfd. The supervisor reads that at the moment when it judges | not counting beats in which the supervisor had waited long for a core, which needs a threshold; a longer limit, which a read's 30 s cannot spare |
| how does a child get the job? | from one file in memory, which is written before any child starts | a pipe, as before. A child that waited for the supervisor to fill it was silent and asleep |
| who waits to be started? | only the processes of a node that is not yet ready | a queue with priorities |
| how long may a starting node have no front? | for any time, unless its fronts keep dying. The lifeline begins once the node is ready | excusing a starved supervisor later too, by which a call could pass 30 s |
| how does a stop find ranks? | by one search for all nodes | one for each node, as before, which looked at every process 160 times. That is the likely reason why one stop took over 20 s |

A hung front is still killed within 12 s, and a cache process within 18.

## Results

`tcbench local --workload stack --nodes 80 --ranks 4 --files 400 --bytes 10MB --cache-size 64MiB --chdir --compute --limit 150s`, on one core. Each row is one run. The changes were not measured apart.

| build | core | killed as hung | outcome |
|---|---|---|---|
| 5d01906e | shared with other work | 186 | 13 errors, and nodes lost as on the 125 machines |
| with heartbeats | shared with other work | 0 | the cache gave no error, but 68 ranks were not done at the limit |
| before heartbeats | its own | 0 | the stand-in's mount failed, for a reason that was not found. The run shows nothing |
| with heartbeats | its own | 0 | no error, 127 s |

## What busy cores showed in the tests

| test | cause | now |
|---|---|---|
| `TestRanksThatAreStruckInMidSearchRunNoOtherCode`: **a rank ran other code**, once, after its mount was lost | A look at a process that blocks for a second has the mount released. That came after the search's first round, so a child that had begun since the listing got an error. Three such releases were seen in later runs, though the failure did not recur | the release waits for a round that finds no more |
| the same test once found no front | not reproduced. It was before heartbeats, on a machine that also ran out of process IDs that day | |
| `TestACallThatOnlyWaitsForOthersRequestsEndsInTime` failed 4 of 10 runs on two crowded cores | [The look for waiters](call-deadline.md#the-look-itself-takes-time) took up to 13 s over some 24,000 threads, and held the request past even its own deadline | the request's own deadline holds meanwhile. The look skips other users' processes, and took 0.2 CPU seconds in place of 0.8. It is no faster where all threads are the user's |
| `TestHelperCanBeKilledWhileItsMountWaitsForALookup` | No failure in 19 runs. But all of a script's waits shared 50 s, of which the holder's rule takes 22, and starved runs took up to 48 s with their set-up | each wait has 45 s |
| `TestRanksBeyondTheLimitOnOpenFilesAreRefusedAloud` | Linux counts the descriptors in all of an ordinary user's sockets against `ulimit -n`, and each node's anchor has two. So 80 other nodes kept its node from starting | root runs it |
| `TestTheWorkersOfARankThatHasLostItsVariablesSeeATreeInPlace` once could not reach Slurm's controller | not found, and not reproduced in 98 runs | a test centre that fails shows the log of a controller that has died |

These did not fail, and are unchanged: `TestALargeFileIsReadThoughRootsDiedWithAllGrantsOfItsEntry` in 539 runs with the race detector on two crowded cores,
one run of `TestNoCallOfACrowdOnOverloadedStoragePassesTheDeadline` beside 30 busy loops (26.6 s), and one of `reboot-members` beside 16.

## What is left

- A node whose front really dies is still lost if no other serves within 20 s, however starved the machine is.
- A read still fails at its deadline if overload holds it up that long, and [can pass it](bugs/starved-node-passes-deadline.md).
- The cache process's check takes its main lock. Unlike the probe, it does not try its control socket.
