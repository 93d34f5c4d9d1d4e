# What lay beside `which tool` was "not found"
Case: `reports-beside-a-script`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of other projects' bug reports.

**How it showed.** The starters' directory listed every name, and had only the starters.

**Cause.** `PATH` led first to a starter, a file that the cache made up. With no flag that had ended already, but `--software` still put them there.

**Fix.** The starters are gone. `reports-starter-loses-output` has the cost.

**Test.** `TestASearchOfPathFindsTheRealFile`, seen to fail without the fix.
