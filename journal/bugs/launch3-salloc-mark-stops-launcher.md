# Under `salloc`, `{treecache}` in `PATH` stops a launcher behind `timeout` whose line has a program before the mark

Case: `launch3-salloc-mark-stops-launcher`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes, and another as `watch3-salloc-mark-launcher-not-found`.

**How it showed.** `timeout 60 srun ./select_gpu {treecache-exec} app` exits 126.

**Cause.** That program [needs the prefix](steps3-program-before-mark-runs-other-code.md) in its `PATH`, and on a login node the prefix ends a search with `ELOOP`. This is what is left of [an older bug](steps2-salloc-search-path-fails.md).

**Fix.** None was tried, for lack of time. The launcher could be given by its whole path.
