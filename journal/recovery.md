# Where orphans go, and when a parent counts as lost

## The problem

A lost node's children must move within a second or two, spread out, never form a cycle, and not rush
the root. Nodes disagree about who is up, and on a busy machine a live parent looks dead.

## No cycles

Options were weighted random parents outside the dead subtree (MRNet), which needs a shared idea of
what is dead, or a fixed order in each stripe with parents only from earlier in it. The order needs no
agreement at all, so it won unraced. A node's whole list of stand-ins is then a pure function, and the
simulation in `internal/topology` runs that function at 9,600 nodes.

## Which stand-ins

The hard case was a rack of 40 nodes that holds the top of a tree. Figures are the worst of the seeds
that ran, at one node a machine.

| rule after the parent | most adopted by one node | depth | at the root |
|---|---|---|---|
| the parent's next neighbour, then an elder sibling, then scattered | 9 | 22 | 2 |
| siblings only near the top | 17 | 11 | 4 |
| and the uncles a ninth of the level apart | 10 | 11 | 4 |

The first guess was that siblings are always a good second choice. With the uncles dead too, every
family became a binary tree under its eldest, and those chained. Without them, the first survivor
after the rack was everybody's next neighbour. A tenth of all nodes lost at random was never a problem
(at most 7 adopted, depth 10).

## When

A link is judged only while something is expected of it: six ticks of 250 ms with no byte, pings
included. An idle job sends almost nothing, which matters at 40 nodes on a core. A tick that fires
late does not count, so a process that was paused does not wake up and blame all its peers.

Silence cannot catch a parent that answers pings over a crawling link, or is cut off from above. A
"stranded" flag in the pong was considered and dropped: with the root down, it cascades one level
every few seconds until thousands of nodes are dialling the root. Asking a second parent outright
doubles the traffic whenever storage is the slow one. So after 2 s a node only peeks at another's
cache, which costs nothing unless the parent really is behind, and only after 6 s does it ask outright.

## The rush at the start

At 768 nodes on 24 machines the root had 146 connections, with no fault. Nodes that start first find
their parents not yet listening, run through their stand-ins in milliseconds, and end at the root. Now
a new node tries one more parent every 400 ms, and gives its first dials 3 s. At 960 nodes the root
then had 55 to 60.

## Half of the job cut off

On real machines, the half that kept the root had calls of up to 15 s. `tcfault run --nodes 32 --long halves` shows the
same on a busy machine: of 18,515 calls on that side, 56 took over 2 s and the slowest 8.3 s, with no error. The 25 slowest all
began in the first 2 s, and the rate was back to normal after about 20 s. The guess had been that each item waits for lost keepers
again, but a lost node is remembered. From the code, it is the first discovery: three rounds of 1.5 s through parents or keepers, and
2 s before an orphan turns to the root. Dialling every stand-in at the first loss would save one round, and make every single loss dearer, so it was left.
