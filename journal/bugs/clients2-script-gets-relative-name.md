# `srun ./run.sh` gave the script a relative `$0`
Case: `clients2-script-gets-relative-name`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A script that changed directory and then read a file from beside itself ran on with its defaults, and exited 0.

**Cause.** Slurm names a task's program by its whole path. That program was the wrapper, which passed the user's word on as it was.

**Fix.** Where the wrapper takes the place of srun's program, it names the program as Slurm 22.05 was seen to: a name that begins with a dot follows the working directory, and one from `PATH` is given whole. Slurm also looks for a name such as `sub/x` on `PATH` first; the wrapper does not.

**Test.** `TestEachWayToLaunchIsTheSameWithAndWithoutTheCache`, seen to fail without the fix.
