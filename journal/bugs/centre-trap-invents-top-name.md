# Before a job's cache has started, any name directly under `/treecache` can look like a directory

Case: `centre-trap-invents-top-name`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of a centre's installation.

**How it showed.** `realpath -e /treecache/nope` succeeded. `stat` and `open` are right, but `readlink` and `open` with `O_PATH` ask nothing after the lookup.

**Cause.** The trap answers such a lookup at once, since [to hold it would block the mount](../holder.md#the-deadlock).

**Fix.** The trap answers `ENOENT` for a name that the machine's `/` does not list, but [only to a call that asks nothing after its lookup](trap-denies-other-nodes-storage.md). It leaves to the cache the names of listed storage, a mount's own directories, and any name while a launch is giving the prefix back.
To `readlink` it shows a symlink, which the kernel must read, so that call waits for the cache. Before, a real symlink such as `/scratch` looked like a directory.

**Why both.** `stat --cached=always` asks nothing even of a symlink, and the listing does not say where a link leads. A symlink for every call would give a false `ELOOP` for `O_NOFOLLOW`.

**What remains.** To a call that [asks nothing after its lookup](first-use-with-nofollow-fails.md), a name that does exist still looks like a directory. To such a call, storage that `site.conf` does not list, under a top-level name that this node lacks, is missing until the cache has started.
And until then an attempt to create a name directly under `/treecache` can fail with `EEXIST` in place of `EROFS`. That was read from the code.

**Test.** `TestAFirstUseGetsNoInventedNameOrKind`.
