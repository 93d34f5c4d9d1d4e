# In a frozen job, sourcing a script from `PATH` ended the shell

Case: `frozen-source-ends-shell`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The commands after `. settings.sh` never ran, with exit 0. This was [an older bug](reports-sourced-script.md) come back.

**Cause.** A directory of made-up scripts came before the environment's `bin` on `PATH`. Each began with an `exec`.

**Fix.** That directory is gone. `PATH` has [the environment's twin](../starters.md), where only the kernel's `execve` gets anything but the script itself.

**Test.** `TestASearchOfPathFindsTheRealFileInAFrozenJob`, seen to fail without the fix.
