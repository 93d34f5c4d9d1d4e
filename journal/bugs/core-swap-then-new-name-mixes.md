# On FUSE, a huge directory that was swapped and then gained a name gave a mixture of both versions
Case: `core-swap-then-new-name-mixes`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The server kept the descriptor's inode number while it followed the path, and the new times looked like output.

**Fix.** A directory that has gained names is looked up again in its parent, if no listing vouches for the name.

**Test.** `TestADirectoryThatIsSwappedAndThenGainsANameGivesNoNewFile`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Cost.** One lookup for each such name.
