# `treecache submit` took `..` from a working directory's symlink
Case: `submit-dotdot-after-symlink`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** From a directory that was entered by a symlink, `--software ../src` froze another directory, and the input of `--path ../data` was served frozen. Both jobs exited 0.

**Cause.** Paths were made absolute by their text and `$PWD`.

**Fix.** They start from the real working directory, and `..` is taken as the kernel does. So do those of `--exclude`.

**Test.** `TestDotDotLeavesTheRealWorkingDirectory`.
