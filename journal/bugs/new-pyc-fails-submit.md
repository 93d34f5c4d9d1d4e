# `treecache submit` submitted nothing if a Python wrote a `.pyc` during the save
Case: `new-pyc-fails-submit`. Group: `first-week`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** One uncached job that ran from a new environment failed two submissions of two.

**Cause.** Any change fails a save, and it was tried once.

**Fix.** If the change was to a `__pycache__` or a job's log, the save starts again, up to ten times. Each `__pycache__` that has changed since the first start stays live. Python uses no compiled file that its source does not match. The cost is that what had been read is read again.

**Test.** `TestASaveStartsAgainOnlyForCompiledFilesAndOutput`.
