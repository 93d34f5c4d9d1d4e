# A shared save published a private NFS submount, with a made-up mode
Case: `operator-public-save-opens-private-submount`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A directory of mode 0700 that the client had not yet entered was saved as 0555, with all its files.

**Cause.** Storage's reader gives a placeholder for a directory that mounts on use, and the save kept that.

**Fix.** A save or `diff` enters such a directory and asks again. What is still a placeholder then is saved by name alone.

**Test.** `TestSharedSavesOnRealNFS`, seen to fail without the fix.
