# A launch deleted the user's files through a link under a memory's name
Case: `neighbours-memory-deletes-through-link`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** In a shared `TREECACHE_MEMORY`, a colleague's symlink led to a private directory. Every file there older than 7 days was removed.

**Cause.** The link was followed, and all that was old and no segment was taken for a trace.

**Fix.** A memory must be the user's own directory, and its name depends on the user. Only regular files with the names that launches give are removed, through a descriptor. Memories of earlier builds go unused.

**Test.** `TestAnotherUsersLinkIsNoMemory` and `TestALaunchRemovesOnlyItsOwnFilesFromAMemory`, seen to fail without the fix.
