# A program that `/proc` hides cannot write through a symlink in a directory that is in place

Case: `hidden-process-cannot-write-through-link`. Status: fixed.

**Found by** the developer. It is the price of [keeping such a program under the prefix](hidden-process-writes-through-symlink.md), where it had overwritten storage in silence.

**How it shows.** The link leads to output on storage, and the program names it by its ordinary path. A write gives `EROFS`, and a read gives the job's snapshot and not the live file.

**Cause.** A request does not say which mount it came through, and `/proc` does not either for this caller.

**Fix.** The kernel knows, so the link leaves it to the kernel. For such a caller it is relative, and climbs exactly as many steps as its directory is deep. By the ordinary path that ends at `/`, and under the prefix at the prefix.
Separate inodes for the two mounts were not needed.

**Cost.** Such a caller's `readlink` gives that relative text, where it gave the target with the prefix. A link that names a centre's prefix still leads into the cache.

**Test.** `TestAProgramThatProcHidesFollowsALinkInPlaceAsItCame`.
