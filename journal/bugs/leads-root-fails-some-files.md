# A root whose client fails one file keeps the lead
Case: `leads-root-fails-some-files`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) who followed up earlier leads.

**How it showed.** A healthy host reads the file directly, but gets `EIO` through the cache.

**Cause.** The checkup looks only at the mount point.

**Fix.** That of [`recovery-slow-storage-path`](recovery-slow-storage-path.md): a root whose call keeps failing gives way as a trial.

**Test.** The `reads-fail` scenario, in `TestNoNodeSuffersForTheRootsOwnReadsOrForOneDeadLink`, seen to fail.

**Tried and wrong.** To have other voters open the very path was dropped on paper. It misses a client that fails only reads, and for a missing path it is a fetch.
