# Once 64 prefetches hang on files that no rank wants, the root fetches nothing more from that file system, and healthy files give EIO
Case: `review-hung-prefetches-block-healthy-files`. Group: `at-scale`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With about 100 prefetches hung, a healthy file gave `EIO` after 25 s.

**Cause.** Hung calls filled the window, and an overdue demand could pass it only up to 64 calls in all.

**Fix.** Demands may have 32 calls beside any number of prefetches. A call leaves its windows once another has ended that began 2 s later. It still counts towards `--storage-calls`.

**Tests.** `TestADemandOfEitherKindIsServedInBoundedTime` and `TestGuessesGoOnPastCallsThatHangWhileStorageAnswersOthers`. The case is right in 5 of 5 runs.
