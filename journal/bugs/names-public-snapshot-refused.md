# A --public snapshot below a sticky scratch is refused for users of other groups
Case: `names-public-snapshot-refused`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. Its script is the test.

- Kind: needless error. NEW: 3cbe8d6 is right. It follows from the fix's stated rule.
- Promise: P8 and the help of --public: "let all users read the snapshot".
- Trigger: a user saves with --public in a directory that root made for them in a scratch of mode 1777. A user with no common group runs from it.
- Shows: the save is confirmed with no warning; the run exits 1, and the only advice is to copy the snapshot. 2 of 2 at ff18864d. The control (scratch 755) is right.
- Cause: owned.NoStrangers in versions.Resolve (4d75eed1).
- A fix to try: warn at the save, and give readers or the centre a way to name an owner that they trust.

**Why no default can pass it.** At the launch, this case and [`stranger-remakes-snapshot-directory`](stranger-remakes-snapshot-directory.md) are the same: a directory of user 4252 in a sticky scratch, that user's public snapshot of a tree beside it, and the same command of user 4251.
They differ only in who once called `mkdir`, which no file system records. One must run and the other must not, so the safe answer stays. To trust a snapshot whose tree lies in its owner's own directory would pass both.
A centre can put shared software below a directory of root's, such as `/scratch/apps/NAME`. A flag that names a trusted owner would be a new feature.
