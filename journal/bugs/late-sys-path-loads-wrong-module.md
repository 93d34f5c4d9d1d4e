# After a `chmod` of a directory added to `sys.path`, a rank imported another module
Case: `late-sys-path-loads-wrong-module`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its result came from the other module.

**Cause.** A directory counted as code only if a search path had named it at the start.

**Fix.** A Python rank is killed if its `stat` fails for what may be a directory, unless that is under `--path`.

**Cost.** `os.path.isdir` of a changed directory kills the rank too. That job would have failed anyway.

**Test.** `TestADirectoryThatAProgramAddsToItsSearchPathIsNotPassedOver`, which failed without the fix. The case was right in 5 of 5 runs.
