# Ranks hang while the freezer of cgroup v1 holds all of their node's cache processes

Case: `frozen_node_v1`. Section: 12. Status: open.

**Found by** the developer (a model) who fixed [`frozen_node`](frozen_node.md).

**How it showed.** A read had no answer for the 45 s that the node's processes were frozen, while its rank ran on.

**Cause.** That freezer holds even SIGKILL back, so the front keeps its connection open. Its threads also look as if they waited for a disk.

**Fix.** In part: where `/sys/fs/fuse/connections` is mounted, as systemd does. The watcher there knows a frozen front from one that waits for a disk, and if a call is waiting, aborts the connection after its kill.
The read then fails in 22 s (`CONTROL=1`, five runs of five). Elsewhere nothing is killed, since that would end no call, and the read waits for the thaw. The script shows that.

**Test.** `TestTheOlderFreezerEndsAReadOnlyIfItsRankRunsOn`, seen to fail.

**Tried and wrong.** Only on paper: the watcher could read requests from its copy of the connection and fail them, but not those that the front has already read. `umount -f` needs root.
