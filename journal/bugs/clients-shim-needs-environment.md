# `srun` in a script became treecache itself if the script passed on only part of its environment
Case: `clients-shim-needs-environment`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** `subprocess.run(["srun", ...], env=...)` failed with `treecache: unknown command`.

**Cause.** A shim was known, and found its cache, by a variable.

**Fix.** It is known by its name, and reads the cache's description from a file beside it. So those ranks are wrapped too. One that is called by its whole path runs the launcher that it stood for at the start.

**Test.** `TestAShimNeedsNoVariableAndLeavesTheUsersPath`, seen to fail without the fix.
