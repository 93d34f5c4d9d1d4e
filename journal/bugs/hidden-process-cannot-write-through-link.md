# A program that `/proc` hides cannot write through a symlink in a directory that is in place

Case: `hidden-process-cannot-write-through-link`. Status: open.

**Found by** the developer. It is the price of [keeping such a program under the prefix](hidden-process-writes-through-symlink.md), where it had overwritten storage in silence.

**How it shows.** The link leads to output on storage, and the program names it by its ordinary path. A write gives `EROFS`, and a read gives the job's snapshot and not the live file.

**Cause.** A request does not say which mount it came through, and `/proc` does not either for this caller.

**Left to try.** Give the directories that hold such links separate inodes in the two mounts, and let only files share theirs.
