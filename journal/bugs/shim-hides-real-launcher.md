# In a script, a search of `PATH` for a launcher finds the shim, and not the real file
Case: `shim-hides-real-launcher`. Section: 5. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A file beside `$(command -v mpirun)` is not found, and that path fails in a later job.

**Cause.** The shims are invented files, as the starters were.

**Fix.** None yet. Without shims a script's ranks would not be wrapped.
