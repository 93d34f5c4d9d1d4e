# A rank's worker runs other code once all of its node's processes are killed

Case: `worker_outlives_node all`. Section: 12. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The rank was killed, with status 137. Its worker, in a session of its own, then imported the next copy on its path. The job does fail.

**Cause.** [The kernel's tether](../dead-fronts.md) reaches a rank and the group that it leads. Other children are killed by the lifeline or the supervisor, and here both are dead.

**Fix.** `exec` starts a watcher in the ranks' own step (`supervisor/watcher.go`). It holds the front's connections, so calls on a dead mount wait until it has killed such workers.
A stopped watcher would keep those calls waiting, so the supervisor and the lifeline kill it when they let go. It costs a process for each parent of ranks, at most 16 a node,
and two more program starts for a step's first rank. It needs pidfds and the front's PID namespace, and it ends with its last rank.

**Test.** `TestAWorkerInASessionOfItsOwnRunsNoOtherProgramWhenItsWholeNodeIsKilled`, seen to fail. `TestAStoppedWatcherKeepsNoCallWaiting` and
`TestRanksShareAWatcherThatIsNoChildOfTheirsAndEndsWithTheLast` hold what the watcher must not break.

**Tried and wrong.** Only on paper: the front could tether each process at its first call, but this worker makes none before the kill. A watcher for each rank would cost hundreds of threads a node.
