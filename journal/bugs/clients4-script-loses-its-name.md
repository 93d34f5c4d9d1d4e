# A cached script runs under the name `python`, so `pkill NAME` misses it

Case: `clients4-script-loses-its-name`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients and launchers.

**How it showed.** `pkill -USR1 -x train` asked `srun venv/bin/train` for no checkpoint, and the job exited 0.

**Cause.** The wrapper starts the cached interpreter itself, since the `#!` line leads to storage. Linux names a process after the file that is executed.

**Fix.** The wrapper executes a symlink to the interpreter that has the script's name, and gives it the interpreter's path as `argv[0]`. The link is in the node's directory, and goes with it.
A node's first rank makes it, so that rank waits if the node's own disk has stalled. If the disk is full, the script runs under the interpreter's name.
No link is used where Linux too would give the interpreter's name, as for `#!/usr/bin/env python`. [One form is left](script-behind-env-loses-its-name.md).

**Test.** `TestACachedScriptHasTheNameThatItHasWithNoCache`, seen to fail. It also checks `sys.executable`, `sys.prefix`, `$ORIGIN` and `multiprocessing`, in a conda environment and a venv.

**Tried and wrong.** `prctl` does not outlast `execve`. The first draft also linked to an interpreter that is itself a script, which would then have had the link as its `$0`.
