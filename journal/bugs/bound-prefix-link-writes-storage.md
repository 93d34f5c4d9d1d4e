# Through a container's bind of the prefix, a symlink in place read live bytes and overwrote storage

Case: `bound-prefix-link-writes-storage`. Status: fixed.

**Found by** an independent tester (a model). For a program that `/proc` hides it came with b8b32519, and for others it is older.

**How it showed.** A rank bound a directory under the prefix at another path. The directory was also in place, and had an absolute symlink. Through it the rank read new bytes and wrote to storage, and the job exited 0.

**Cause.** A visible path that was not under the prefix counted as the ordinary one. A hidden caller's relative link took the mount to be at the directory's own depth.

**Fix.** A path is the ordinary one only if it enters at a directory in place. Any other way is unknown, like a hidden one. Such a caller gets the relative link only if its table of mounts shows the directory at no other path, and has no overlay of the prefix. Otherwise the link gains the prefix.
To give every such path the prefix was not built. It would catch a script whose `#!` line goes through the link.

**Cost.** Linux does not tell a bind of the prefix from one of the directory in place. So through either, at another path, a write by such a link gives `EROFS`, and the link dangles unless the container has the prefix. With `hidepid`, a hidden program's write gives `EROFS` again. Each such lookup reads the caller's table of mounts.

**Test.** `TestALinkInPlaceStaysInTheCacheThroughAContainersMount`: three binds and an overlay, each for a visible and a hidden program. No container runtime was run.
