# A rank's worker runs other code once all of its node's processes are killed
Case: `worker_outlives_node all`. Section: 12. Status: open.

**Found by** an independent tester (a model) of an earlier round.

**How it showed.** The rank was killed, with status 137. Its worker, in a session of its own, then imported the next copy on its path. The job does fail.

**Cause.** [The kernel's tether](../dead-fronts.md) reaches a rank and the group that it leads. Other children are killed by the lifeline or the supervisor, and here both are dead.

**Fix.** None was built. Two were designed:

| way | why it was left |
|---|---|
| the front tethers each process at its first call | This worker makes none before the kill. |
| a second lifeline in the ranks' own step, which holds the front's connections while it kills | It should work. But if it is stopped, calls on a dead mount hang, so both other watchdogs would have to watch it. It also puts a process in the user's step, which a launcher may wait for. |
