# CI failed on a fresh machine
Case: `ci-needs-fuse3-first`. Group: `tests`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Six tests of the race pass found no `fusermount`.

**Cause.** Only `scripts/test` installed packages, and the race pass ran before it.

**Fix.** `scripts/test-packages` installs them, and both call it first.

**Test.** `.ci/run` itself. It has not been run on a second fresh machine.
