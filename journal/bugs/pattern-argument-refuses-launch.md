# A pattern such as `*/*.jpg` refused a launch whose snapshot was a venv in the working directory

Case: `pattern-argument-refuses-launch`. Status: fixed.

**Found by** an independent tester (a model), as a regression of bb2b8da4.

**How it showed.** `--glob "*/*.jpg"` and the regular expression `.*/bias` were refused. So was `sh -c "cd {treecache}$PWD && cat ./data/f"`.

**Cause.** Only as many names were compared as the saved directory's path has, so `*/` matched each saved subdirectory. A shell's relative paths were followed from the launch's directory.

**Fix.** A pattern that fits any directory's name counts only if it matches something in the tree on storage, and `*` fits no hidden tree. After `cd {treecache}`, only a shell's absolute paths count.

**Test.** `TestAPatternForAnyDirectoryIsRefusedOnlyIfItMatchesInASavedTree` and `TestAShellThatEntersThePrefixMayNameASavedTreeFromThere`.
