# In a frozen job, what lay beside `which tool` was missing

Case: `frozen-which-misses-neighbours`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A rank found none of the two tables in `../share`, with exit 0. This was [an older bug](reports-beside-a-script.md) come back.

**Cause.** A directory of made-up scripts came before the environment's `bin` on `PATH`. It had none of the environment around it.

**Fix.** That directory is gone. `PATH` has [the environment's twin](../starters.md), where only the kernel's `execve` gets anything but the script itself.

**Test.** `TestASearchOfPathFindsTheRealFileInAFrozenJob`, seen to fail without the fix.
