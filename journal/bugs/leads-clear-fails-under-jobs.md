# `memory --clear` failed while jobs ran
Case: `leads-clear-fails-under-jobs`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of other testers' leads.

**How it showed.** About one in six ended with "directory not empty".

**Cause.** Jobs made files while the directory was being removed.

**Fix.** It removes the files that it found, and leaves a directory to which a job has just added.

**Test.** `TestClearSucceedsWhileAJobAddsToAMemory`, seen to fail without the fix.
