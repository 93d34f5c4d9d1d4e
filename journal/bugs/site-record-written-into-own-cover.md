# A job wrote its record into its own cover, and lost it
Case: `site-record-written-into-own-cover`. Group: `harmless-site`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Most jobs that ended with storage in place left no record.

**Cause.** The listener published it before the holder had removed the covers.

**Fix.** The draft stays while a cover hides the directory, and the holder has it published afterwards. The epilog of a dead holder removes covers first.

**Cost.** One more process at the end of such a job.

**Test.** `TestJobThatCoversTheRecordsLeavesItsOwn`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
