# `TREECACHE_PLAIN_ERRORS=0` turned plain errors on
Case: `clients2-plain-errors-0-is-on`, and `core2-plain-errors-0`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of clients and launchers.

**How it showed.** With the variable at 0, a rank swallowed `ESTALE` and the job exited 0.

**Cause.** Any value but the empty one counted.

**Fix.** Only `1` does, as the documents say.

**Test.** `TestWhichErrorsFailAJob/plain_errors_off`, seen to fail without the fix.
