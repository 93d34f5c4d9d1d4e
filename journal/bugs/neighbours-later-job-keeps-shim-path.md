# A later job kept a removed directory first on its PATH
Case: `neighbours-later-job-keeps-shim-path`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** A script under `run` ended with `sbatch`. Another user made the shims' directory again, and the next job ran their `date`.

**Cause.** Only the launchers' shims took that directory off `PATH`.

**Fix.** `sbatch`, `salloc` and `qsub` have shims too. For all that passes those by, such as `/usr/bin/sbatch` or `nohup`, `PATH` names the directory as `/proc/PID/fd/../../../tmp/...`, which the kernel follows only while that process ID is the same user's. That does not help a program which shortens `..` by the text, nor root if another process gets the ID. With `--software`, a rank that calls a submitter by its full path still passes on search paths that hold the prefix.

**Test.** `TestAPathThatOutlivesItsLaunchFindsNoProgramOfAnotherUsers`, seen to fail without the fix.

**Tried and wrong.** Two ideas were dropped unbuilt. A directory that is never removed does not exist on the next job's nodes. One in the user's home would send every node's searches to storage.
