# Where a snapshot is served only by the prefix, a relative argument reads live storage, and the job exits 0
Case: `relative-argument-skips-snapshot`. Group: `past-the-cache`. Status: open.

**Found by** the developer (a model) who fixed [`tools-symlinked-path-skips-snapshot`](tools-symlinked-path-skips-snapshot.md), of which it is the rest. It showed in the one run made.

**Why it is open.** A relative word may be no path, or a path from another directory. No fix was tried.

**Test.** `testbed/known/testdata/relative-argument-skips-snapshot.sh`.
