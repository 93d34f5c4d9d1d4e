# An editable install after `treecache submit` failed the jobs that were waiting

Case: `later-install-fails-frozen-job`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The launch was refused, or could not cover a directory that its snapshot lacked.

**Cause.** It read the live environment's `.pth` files.

**Fix.** The launch is planned from [the outline](../outline.md) in the job's record.

**Test.** `TestAFrozenJobIsPlannedFromNoLiveFile`.
