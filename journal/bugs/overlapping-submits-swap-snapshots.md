# Of two overlapping submissions, one got the other's snapshot
Case: `overlapping-submits-swap-snapshots`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The other had `--exclude data`, so the first job found none of its 6,000 samples, and exited 0.

**Cause.** A submission recorded whatever the snapshot's name led to after its save.

**Fix.** A save returns its own version, and keeps it for `submit` even if a later one has taken the name.

**Test.** `TestASaveThatIsOvertakenKeepsItsOwnVersion`.
