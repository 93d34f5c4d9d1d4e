# A submission's progress passed its own total

Case: `submit-progress-passes-total`. Status: fixed.

**Found by** an independent tester (a model), with a conda environment of 9,323 files.

**How it showed.** `9884 of 9323 files checked for changes`, and after an install `9090 of 18646 files` as the save neared its end.

**Cause.** The comparison counted directories as files. The save that followed it added to the same counters.

**Fix.** Each scan of a tree starts them again, and directories are not counted.

**Test.** `TestProgressCountsEachFileOnceAndOnlyInTheLatestPass`.
