# A root whose client fails one file keeps the lead
Case: `leads-root-fails-some-files`. Section: 10. Status: open.

**Found by** an independent tester (a model) who followed up earlier leads.

**How it showed.** A healthy host reads the file directly, but gets `EIO` through the cache.

**Cause.** The checkup looks only at the mount point.

**Fix.** None was tried, for lack of time. Other voters could try the very path that keeps failing.
