# Where a snapshot is served only by the prefix, an argument such as `data` reads live storage, and the job exits 0
Case: `bare-argument-skips-snapshot`. Group: `past-the-cache`. Status: open.

**Found by** the developer (a model) who fixed [`relative-argument-skips-snapshot`](relative-argument-skips-snapshot.md), of which it is the rest.

**Why it is open.** Such a word may be no path, as in `--mode data`, or a path from another directory, as in `--root /x --split data/train`. To rewrite or refuse it would break those jobs.
A relative path that goes by a symlink, or that starts inside the saved tree, is left alone too.

**Test.** `testbed/known/testdata/bare-argument-skips-snapshot.sh`.
