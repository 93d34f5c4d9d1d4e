# `mpirun --path DIR` ran another program under the cache
Case: `review-mpirun-path-ignored`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the code, by review.

**How it showed.** The `solver` on `PATH` ran in place of that in DIR, with exit 0.

**Cause.** mpirun used DIR to look for the wrapper, which then searched only `PATH`.

**Fix.** Such a line is not wrapped, and the launch says to give the program's whole path. With `{treecache-exec}` or `--in-place` it is refused. Its ranks read their software from storage.

**Test.** `TestTheLaunchersOwnSearchIsNeverLeftToTheWrapper`, seen to fail without the fix.
