# A node that is lost in the second pass over large input makes reads fail on healthy nodes

Case: `input-lost-node-fails-later-pass`. Group: `input`. Status: open.

**Found by** the author of [the changes for shuffled input](../unread-bytes.md), who left the cells with a loss out of the simulated test. An independent tester (a model) gave them this script.

**How it shows.** In the simulation, input is twice the caches of 32 MiB, and one node comes back empty half way through the second pass. With no loss, all three rows pass three times.

| failed reads | the root is lost | a replica is lost |
|---|---|---|
| shards | none | 2 in the third pass |
| shuffled, 5 MB | 17 in the second | 64 in the third |
| shuffled, 1.5 MB | 22 in the second | 32 in the third |

**Cause.** By that entry, bytes that were evicted unread take their last fetch in the second pass, and a lost node takes them with it. The tester did not trace it, and tried no fix.

**Tried.** [Counting the job as full from its start](../full-from-the-start.md) only changed which cells fail. Without it, two of these six still do: those of 1.5 MB.
