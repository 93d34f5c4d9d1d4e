# The front stayed on the link of a cache process that a stalled disk kept from ending
Case: `killed_cache_stalled_disk`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** Reads gave `EIO`. They now end within 4 s.

**Cause.** A killed process keeps its sockets while one thread waits for a disk.

**Fix.** The supervisor replaces a dying process at once, and the front leaves a silent link. See [errors-fail-the-job](../errors-fail-the-job.md).

**Test.** `TestACacheProcessIsReplacedWhileItsDiskIsStalled`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
