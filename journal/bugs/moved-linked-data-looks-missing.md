# Linked data that had been moved looked missing

Case: `moved-linked-data-looks-missing`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A data set with a `download.sh` was moved while the job waited, and a symlink was left in its place. Its files gave `ENOENT`, and the job exited 0.

**Cause.** Since 4058b85b, the directory on the way to that script was saved, and it hid the live symlink.

**Fix.** [A linked directory stays wholly live](../outline.md#symlinks), unless it is a package or an environment links to it.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
