# In a changed directory, `mkdir`, `symlink` and `creat` gave `ESTALE` instead of `EROFS`, and failed a right job
Case: `core-refused-write-fails-job`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A rank tried `mkdir .cache` beside its input and went on, and the job exited 1.

**Cause.** Only `openat` was known as a write, whose answer is `EROFS` whatever has changed.

**Fix.** So are `open`, `creat`, `mkdir`, `mknod` and `symlink`. `link` and `rename` are not, since their first path must exist.

**Test.** `TestEveryCallThatMakesANameIsAWrite`. The case is right 5 of 5.
