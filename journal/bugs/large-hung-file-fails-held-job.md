# One large file that hangs below `--path` keeps a large job from starting

Case: `large-hung-file-fails-held-job`. Status: open, with no attempt yet.

**Found by** an independent tester (a model) of [the hold's rule](../one-hold.md).

**How it showed.** The reads of one file of 600 MiB hung, as on tape. No rank had started after 100 s, and the job would fail after 5 minutes. 97ab80f4 did the same.

**Cause.** Its chunks take all the places of the walk, and more are left. [Hung items are passed over](hung-subdirectory-fails-held-job.md) only once the walk has begun all that it will.

**Fix.** None. The walk could set the rest of such a file aside, and start ranks if other files then come. It must not take an outage of all content for that.

**Test.** The script, expected to fail.
