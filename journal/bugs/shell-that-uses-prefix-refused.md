# A shell that ran its code by `{treecache}` was refused

Case: `shell-that-uses-prefix-refused`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `run --software . -- srun bash -c "python {treecache}$PWD/train.py"` was told that its code would load from storage.

**Cause.** The check of shells looked only at the working directory.

**Fix.** A shell is accepted if its command leads to that directory by the prefix, other than to input. One that names no prefix is still refused, since [its code would be live](wrapper-line-leaves-own-code-uncached.md).

**Test.** `TestACommandThatLoadsItsCodeThroughTheCacheIsNotRefused`.
