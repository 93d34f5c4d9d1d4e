# An absolute symlink in a directory that is cached in place leads to live storage, if the way under the prefix is itself a symlink
Case: `link-in-place-reached-indirectly`. Group: `later`. Status: fixed.

**Found by** the author of that fix.

**How it showed.** A local symlink names the directory under the prefix. Through it a rank reads new bytes and can write, and the job exits 0.

**Cause.** [The fix for direct paths](tools-snapshot-link-reads-live.md) goes by the path that the call names. By the code, a process that `/proc` hides, or a call that is not in `pathCalls`, gets the same.

**Fix.** If the call's path names neither the prefix nor a tree in place, the front follows its symlinks as far as one of those. It looks at nothing in its own mount, and a look that stalls ends in `EIO`.
The tree in place still has no inodes of its own, since a library that is opened by both paths would then be loaded twice. So a process that `/proc` hides from the front still counts as in place.

**Test.** `TestALinkInPlaceStaysInTheCacheForACallThatASymlinkLedToThePrefix`, seen to fail without the fix. The script was right in three runs of three.
