# An environment's Perl, R and Ruby scripts broke when handed to their interpreter
Case: `reports-starter-not-python`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of other projects' bug reports.

**How it showed.** `perl -S` and `Rscript $(which x.R)` got a starter's text, and `cp $(which tool) .` copied it.

**Cause.** `PATH` led first to a starter, a file that the cache made up. With no flag that had ended already, but `--software` still put them there.

**Fix.** The starters are gone. `reports-starter-loses-output` has the cost.

**Test.** `TestASearchOfPathFindsTheRealFile`, seen to fail without the fix.
