# A lazy unmount under ranks went unnoticed
Case: `front-lazy-unmount-exits-0`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A rank got 50 of 100 samples and ran another `solver`, with exit 0.

**Cause.** Only the end of the FUSE connection counted, and the warmer keeps that open.

**Fix.** The supervisor wakes at each change of the mount table, and also looks at the mount point when a rank ends or the host is polled. It does not watch a step's own mount, or `/treecache`.

**Cost.** One descriptor a node.

**Test.** `TestALazyUnmountKillsRanksWithSoftwareAndFailsTheJob`, which failed without the fix. The case was right in 5 of 5 runs.
