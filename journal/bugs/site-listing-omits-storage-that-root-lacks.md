# A listing above storage omitted a mount that the root node lacks

Case: `site-listing-omits-storage-that-root-lacks`. Status: fixed.

**Found by** the developer (a model) who [made a lookup of such storage fail](site-first-node-lacks-top-directory.md).

**How it showed.** The first node has no `/data`. On the second, which has it, `ls /treecache` omitted it, and `/treecache/d*/input` matched nothing. The job exited 0.

**Cause.** A local directory lists the ways to the root node's mounts.

**Fix.** Storage that a node has and the description lacks never looks missing on that node (`storage.Fence`). To the root's listing of a local directory, the node adds its own directories and symlinks that lead to such storage.
So the listing is right. A lookup of an added name gives `EIO` if the root lacks it, as it did before, and that fails the glob's job.

The code showed two more forms. Each was run once before and once after the fix, with `plan` and three `node`s in their own mount namespaces.

| layout | before, on the node that has more | now |
|---|---|---|
| The planner and the root mount only `/shared/lab`, and a node all of `/shared`. | `/shared` listed only `lab`, and its other names were missing. | The listing and those names give `EIO`. `lab` is served. |
| The planner has neither `/shared` nor `/shared/vol`, the root only the first, and a node both. | `vol` was empty. | `vol` gives `EIO`, since the root's entry is on the volume of `/shared`. It is served if the root has both. |

| option | result |
|---|---|
| fail the listing | Not built. One stray FUSE mount in a node's `/tmp` would end a job that only lists `/treecache`. |
| a description that holds every node's mounts | Not built. Every launch would wait for all hosts' tables, and the root could still not read the storage. |
| add the node's own names | Kept. The script was right in 5 runs of 5. |

**Cost.** Nothing changes on a node whose storage the planner has too. On another, `ls -l /treecache` ends the job if the root has no directory of an added name.
Where the root mounts only a part, a search for `/shared/.git` or the like ends it too. To ask the node's own storage instead would fetch a missing path once for each node.

**Test.** `TestAListingNamesStorageThatTheFirstNodeLacks`, seen to fail without the fix in both its listing and its glob, and `TestOtherStorageIsServedIfTheRootHasItAndIsNeverMissing`.
The other forms have unit tests, `TestARootWithAPartOfThisMachinesStorageDoesNotHideTheRest` and `TestARootsBareMountPointInOtherStorageIsNotTakenForEmpty`.
