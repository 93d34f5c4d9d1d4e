# Can nodes that end in good order leave the vote?

**Not built.** A job that gives back most of its nodes can fetch nothing more (`stress-shrunk-job-loses-cache`).

## The search

A trial added an entry that removes one node, to the real `Core`. As in Raft, quorums follow the log, and a leader logs one removal at a time. [The search](ledger-search.md) got two steps: a node ends, and a leader removes it.

| design | 3 nodes, 2 elections, 2 leave | 4 nodes, 1 election, 2 leave | 4 nodes, 2 elections, 1 leaves |
|---|---|---|---|
| a node votes until it has its own removal | violation in 5 steps | in 9 | in 10 |
| and it elects nobody once it has begun to end | in 5 | in 9 | in 11 |
| and every commit needs over half of the nodes | none in 678,000 states | none in 60,000 | none in 40,000 |

Each violation is two leaders that commit different logs. There are two causes.

- A commit needs only half of the nodes, so the quorums of neighbouring sizes need not meet. Of three nodes, a deposed leader removes one, is then half of two, and commits alone.
- A tally has counts and no names. So a candidate counts the vote of a node that its own log has removed.

The third design was not searched with reboots, relays or a node that returns. It gives up the half of a job that has the root, so a job of two would stop with either node.

## Slurm ends nothing in good order

On Slurm 24.11, `scontrol update NumNodes=2` killed the tasks on four nodes of six within 50 ms, by `SIGKILL`, and no other signal came first. So no design of leaving could mend the case.
The two that are left cannot know what the four had committed, and promises 2 and 4 demand that they stop.

What could work is a command that a script runs before it shrinks the job, with joint quorums for the change. Until then, such a script starts a new cache afterwards.
