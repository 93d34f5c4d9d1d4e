# With `--packs-dir`, a launch ran old code because an older job vouched for a file in a replaced tree
Case: `memory-shared-check-serves-other-tree`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A job that began after an update printed the old value, and exited 0.

**Cause.** Jobs on a node shared their checks by path and attributes, and the older job checked through a descriptor of the old tree.

**Fix.** The sharing is deleted. A clone keeps numbers and stamps, so no row could say which tree was seen.

**Test.** `TestJobsOnANodeEachCheckEveryFileThemselves`, which is the old test of sharing with its count reversed. The case was right in 5 of 5 runs.

**Cost.** With no snapshot, each of a node's jobs again costs storage one operation for each remembered file.
