# On FUSE storage with the write-back cache, a rewritten file was read as a mixture

Case: `truth-writeback-fuse-mixes`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** A rank read 1 MiB of old bytes and 63 MiB of new, with no error. sshfs did the same.

**Cause.** With that cache the kernel ignores the server's size and times, even in a forced stat. sshfs answers from its own cache, and has no change times.

**Fix.** sshfs, rclone, s3fs and 9p with `cache=loose` are refused by type. On other FUSE mounts the clock's probe writes one byte, and sees whether the kernel stamps it
by itself, or never hears of the server's stamp. The flaw goes into the job's description. Such storage gives `EIO`, where flawed mounts gave `EACCES`, and a launch that
names it is refused. Where the user can write nowhere on the way, the cache cannot be seen: the kernel shows it neither in the mount table nor to a reader.

**Test.** `TestStorageWithTheWriteBackCacheIsRefused`, seen to fail without the fix.
