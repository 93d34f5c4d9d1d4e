# An output path beside a saved tree gained the prefix if its name went on with a comma or a space

Case: `name-beside-saved-tree-gains-prefix`. Status: refused.

**Found by** an independent tester (a model), as a regression of bb2b8da4.

**How it showed.** With a snapshot of `DIR/data`, the argument `DIR/data,lr=0.1.txt` gave "Read-only file system".

**Cause.** The path was taken to end at the comma, and what was left was the tree itself.

**Fix.** A path that stops at a tree's top gains the prefix only before the word's end, a closing mark, another path or an option. Any other such word refuses the launch.
To leave it alone would serve this job, but would read `DIR/data,labels.csv` or `DIR/data:0.7` from live storage in silence, and nothing tells the two apart.

**Test.** `TestWhatMayBeANameBesideASavedTreeGainsNoPrefixAndIsRefused`.
