# `export PYTHONPATH=$PWD:$PYTHONPATH` got a job with frozen code refused
Case: `usual-pythonpath-line-refuses-frozen-job`. Group: `first-week`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The job failed after its wait, and was told to use only full paths.

**Cause.** With the variable unset, that line leaves an empty entry, which Python takes for the working directory. It gained no prefix.

**Fix.** If a rank starts in frozen code, an empty entry becomes that directory under the prefix. To drop the entry would lose imports that work without treecache.

**Cost.** A child that changes its directory still searches the rank's first one. An entry such as `.` is refused as before.

**Test.** `TestAnEmptyEntryOfPythonPathLeadsToTheFrozenCode`, which failed without the fix. The case was right 5 times of 5.
