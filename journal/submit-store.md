# What may `submit` believe, of its store and of a scheduler?

## The problem

Testers found thirteen bugs in how a job's record is kept and found. Five came from using the store by its path, or pruning on a guess. Eight took silence, or a stale or partial answer, for "absent".
Each has a file in `bugs/`, under the groups `store` and `records`.

## The store

It is opened once, and its owner is checked. Records, links and the prune then go through that descriptor.

Two things still go by path. A save makes its files by path, but checks each directory's owner itself, and its version is then looked up through the descriptor. Nodes read a version by path, since a descriptor cannot reach them.
A version's name has a time in microseconds and 30 random bits, in a directory of mode 700. So a colleague who swaps the store after the launch's check can fail the job, but cannot supply that file.
Comparing the planner's pin of the version with the descriptor was considered, and not built: a pin of a path that changes around the instant need not survive.

A launch does not demand that the store be private, as a submission does. A `chmod -R g+rX` of a project would then fail all waiting jobs. It demands that each file be the user's, and closed to others' writes.

## When a job is an ordinary one

| what is known | what happens |
|---|---|
| The comment has a mark. | It is frozen. |
| Slurm's job has never had a comment. | It is ordinary, and no store is touched. Both 22.05 and 24.11 show such a comment as `(null)`, and a cleared one as empty. |
| It has another comment. | The stores are asked for a link by its ID. They must answer. |
| The controller is silent. | It is asked again, and then the launch fails. |
| The scheduler's command cannot work here, as in a container. | The launch fails if the user has a store. |

A trial patch told the last two apart by whether the command took over 2 s. On a starved machine any command can, so Slurm's own message decides.
The cost: with no site installation, an ordinary `treecache run` now fails if the controller is silent for a minute. Its `srun` would have needed the controller too.

## Overlapping saves

The trial patch put the exclusions into the snapshot's name. That keeps one newest version for every set of exclusions, for ever, and the set changes with each job's log. So the slower save keeps its own version instead.

## Jobs' output

What a snapshot leaves out must be served live, and each live path costs every node a lookup. A directory can have thousands of old logs.
So only logs that may be growing, or are large, are left out. The rest are frozen, and count towards no limit. The cost is that a new log makes a new version of the code's snapshot.
