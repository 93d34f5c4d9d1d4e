# While some hundreds of readers keep reading small files, a read of any file over 1 MiB never gets its turn at storage, and gives EIO
Case: `review-small-files-starve-large-read`. Group: `at-scale`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Beside 1,024 readers of small files, a read of 2 MiB got `EIO` after 26 s.

**Cause.** The root's queue put a rank's lookup before every read, however old.

**Fix.** Lookups take turns with reads that are overdue.

**Test.** `TestADemandOfEitherKindIsServedInBoundedTime`. The case was right in all 8 runs that could be set up, of 10, with data after about 2 s.

**Cost.** While reads are overdue, lookups get half of the turns.
