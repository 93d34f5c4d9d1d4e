# Sourcing an environment's script ended the caller
Case: `reports-sourced-script`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of other projects' bug reports.

**How it showed.** `. settings.sh` ran a starter's `exec`, so the rest of the job did no work, and exited 0.

**Cause.** `PATH` led first to a starter, a file that the cache made up. With no flag that had ended already, but `--software` still put them there.

**Fix.** The starters are gone. `reports-starter-loses-output` has the cost.

**Test.** `TestASearchOfPathFindsTheRealFile`, seen to fail without the fix.
