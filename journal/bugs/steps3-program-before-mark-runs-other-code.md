# Under `salloc`, a program before `{treecache-exec}` had a literal `{treecache}` in its search paths

Case: `steps3-program-before-mark-runs-other-code`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** `srun ./select_gpu {treecache-exec} app` ran the next match on its `PATH`, and exited 0.

**Cause.** [A fix](steps2-salloc-search-path-fails.md) left those paths to the wrapper wherever the mark stood.

**Fix.** They are left to it only if it is the first thing that tasks run.

**Test.** `TestAProgramThatComesBeforeTheWrapperHasThePrefixInItsSearchPath`, seen to fail.

**Tried and wrong.** Nothing else was tried.
