# After `stop` or a failed job, a rank's child could still run another user's programs from the removed prefix

Case: none; it is `operator4-leftover-runs-strangers-program` with `start` and `stop`. Section: 1. Status: fixed.

**Found by** a developer (a model), as what that bug's fix had left.

**How it showed.** A step left a process running, and `stop` removed the directory that was first on its `PATH`. Another user made it, and their `date` ran.

**Cause.** Only a `run` that ends well then kept the cache for such a process.

**Fix.** A launch's directory that a rank or its child still names is emptied, and not removed. The next launch sweeps it once they have ended. That costs a look through `/proc` for each directory, and a second if there is such a process.
One that began with another environment, or has overwritten it, is still not seen.

**Test.** `TestANameStaysTakenWhileARanksChildMayLookThere`, seen to fail without the fix.
