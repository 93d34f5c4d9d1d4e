# A path with more `..` than its directory is deep climbs out of the prefix, and is "not found"

Case: `path-climbs-out-of-prefix`. Section: 5. Status: limit.

**Found by** an independent tester (a model) of the clients.

**How it showed.** `{treecache}/../../data/f` gave `ENOENT`, where `/../../data/f` is `/data/f`.

**Cause.** The kernel takes `..` at a mount's top by itself, and never tells the file system.

**Fix.** None is possible for a path that a program makes, short of a `chroot`. [Symlinks](steps2-link-climbs-after-link.md) are mended.

**Test.** The script, expected to fail.

**Tried and wrong.** Nor can it be detected: the node's counts of lookups and misses were the same before and after such a path had failed.
To put the prefix some levels down in the mount was dropped unbuilt. It would catch only that many `..`, by invented directories, and would move the prefix that jobs have saved.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
