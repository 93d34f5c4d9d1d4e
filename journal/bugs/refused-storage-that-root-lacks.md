# Refused storage that the root node lacks looked empty

Case: `refused-storage-that-root-lacks`. Status: fixed.

**Found by** an independent tester (a model). The developer of [the earlier fix](site-listing-omits-storage-that-root-lacks.md) had suspected it.

**How it showed.** Only the second node has a mount of the type `fuse.sshfs`, at `/data` or inside the job's storage. There, `/treecache/data/*` matched nothing, the nested mount was an empty directory, and the job exited 0.
Even where both nodes had the mount, `/treecache/d*/input` matched nothing.

**Cause.** `storage.Fence` knew only storage that can be served. It also passed over an automounter inside the job's storage.

**Fix.** It now takes both kinds. Their names are listed, and to enter one that the root lacks fails the job. `ls -l /treecache` still works where all nodes have the mount.

**Test.** `TestRefusedStorageThatTheFirstNodeLacksDoesNotLookEmpty`. No real automounter was run: `TestAnAutomounterThatTheRootLacksInsideTheJobsStorageIsNotTakenForEmpty` uses a made mount table.
