# A read at 4 PiB of a sparse file gave the bytes at offset 0

Case: `stress-petabyte-wrap`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of extreme sizes and limits.

**How it showed.** `pread` at 2^52 returned the file's first bytes.

**Cause.** A chunk's index was cut to 32 bits.

**Fix.** A read beyond the last chunk that has an index gives `EIO`. Pieces were bounded already.

The case takes a job that fails for a broken set-up, and its temporary directory is now refused. It passes with that directory sticky and `TREECACHE_PLAIN_ERRORS=1`.

**Test.** `TestAnOffsetThatNoChunkCanNameIsAnError`, seen to fail without the fix.
