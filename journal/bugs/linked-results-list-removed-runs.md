# Runs that were removed from a linked directory of results came back

Case: `linked-results-list-removed-runs`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Each run had a copy of `train.py`. One was removed while the job waited. The job took it for the latest, found no checkpoint, and started from scratch with exit 0.

**Cause.** Since 4058b85b, each script in a linked directory was saved, and the directories on the way to it were merged into the live listing.

**Fix.** [A linked directory stays wholly live](../outline.md#symlinks), unless it is a package or an environment links to it.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
