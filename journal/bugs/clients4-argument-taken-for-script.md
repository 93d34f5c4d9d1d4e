# With `--software`, a program's argument was taken for its script, and gained the prefix

Case: `clients4-argument-taken-for-script`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients and launchers.

**How it showed.** `python - results.txt` could not write its result. A sweep of `python -m lab.train --config params.py` after `start` trained twice with the first parameters, and exited 0.

**Cause.** One list of options served all interpreters, code on standard input did not end the search, and after `-m` any word that was named like a script was one.

**Fix.** Python and the shells have their own options. Only modules that are known to run a script are searched for one, and the search ends at whatever else would run. In doubt there is no script, which leaves it on storage: that is the cost for a launcher module that is not listed.

**Test.** `TestOnlyAnInterpretersScriptIsTakenForOne`, seen to fail without the fix.
