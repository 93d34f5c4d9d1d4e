# Where a snapshot is served only by the prefix, an argument such as `data` reads live storage, and the job exits 0
Case: `bare-argument-skips-snapshot`. Group: `past-the-cache`. Status: refused.

**Found by** the developer (a model) who fixed [`relative-argument-skips-snapshot`](relative-argument-skips-snapshot.md), of which it is the rest.

**Why it is not rewritten.** Such a word may be no path, as in `--mode data`, or a path from another directory, as in `--root /x --split data/train`.

**Fix.** The launch is refused if any word of the ranks' command, taken as a path, leads into the saved tree and will not gain the prefix. That covers bare words, relative paths through symlinks, and ranks that work in the tree.
A later step and a rank of `treecache exec` get the same check, which there also finds a symlink that the launch never saw. A word that is no path but has the tree's name is refused too; `--in-place` serves such a job.

**Test.** `TestByThePrefixAloneARanksCommandRunsTheSnapshotOrIsRefused`, `TestAStepOrAPlannedRankThatWouldReadASavedTreeLiveIsRefused`, and the table of `TestByThePrefixAloneATreeIsServedOrItsNeedIsNamed`.
