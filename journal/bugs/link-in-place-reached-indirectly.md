# An absolute symlink in a directory that is cached in place leads to live storage, if the way under the prefix is itself a symlink
Case: `link-in-place-reached-indirectly`. Group: `later`. Status: open.

**Found by** the author of that fix.

**How it showed.** A local symlink names the directory under the prefix. Through it a rank reads new bytes and can write, and the job exits 0.

**Cause.** [The fix for direct paths](tools-snapshot-link-reads-live.md) goes by the path that the call names. By the code, a process that `/proc` hides, or a call that is not in `pathCalls`, gets the same.

**Fix.** None was tried. The tree in place would need inodes of its own.

**Test.** Its script. It showed in the one run, and the control passed.
