# A cached script runs under the name `python`, so `pkill NAME` misses it

Case: `clients4-script-loses-its-name`. Section: 7. Status: open.

**Found by** an independent tester (a model) of the clients and launchers.

**How it showed.** `pkill -USR1 -x train` asked `srun venv/bin/train` for no checkpoint, and the job exited 0.

**Cause.** The wrapper starts the cached interpreter itself, since the `#!` line leads to storage. Linux names a process after the file that is executed.

**Fix.** None was built. `prctl` does not outlast `execve`. A symlink to the interpreter that has the script's name would do, but the mount would have to invent it, or each rank leave one on its node.
