# In a frozen job, `python $(which tool)` lost the tool's output

Case: `frozen-command-loses-output`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A file that the tool left Python to close was empty, with exit 0. This was [an older bug](reports-starter-loses-output.md) come back.

**Cause.** A directory of made-up scripts came before the environment's `bin` on `PATH`. Their Python half ran the real script in a temporary module.

**Fix.** That directory is gone. `PATH` has [the environment's twin](../starters.md), where only the kernel's `execve` gets anything but the script itself.

**Test.** `TestASearchOfPathFindsTheRealFileInAFrozenJob`, seen to fail without the fix.
