# A job's own snapshot was refused for good after a short stall, if it was also a centre's
Case: `operator2-own-snapshot-taken-for-memory`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one file both in `TREECACHE_SNAPSHOTS` and given to `--snapshot`, a stall of 7 s gave a rank `EIO` after 5.

**Cause.** The root gives up early on a memory's files, which a job can do without, and took this for one.

**Fix.** The plan leaves the job's own snapshots out of its memory.

**Test.** `TestAJobsOwnSnapshotIsNotAlsoTakenForACentres`, seen to fail without the fix.
