# A name that was listed but missing was asked for about 45 times

Case: `reports-listed-but-missing`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of faults that other projects' users have reported.

**How it showed.** `stat` took 10 s and gave `EIO`, and every later one began again.

**Cause.** A listed name that could not be found was always put down to the client's cache, and retried.

**Fix.** On FUSE, two forced lookups 10 s apart settle it, and `EIO` is recorded for the job. The planner's lookup counts as the first. It is not `ENOENT`, since a fault
could have given that. Where a lookup cannot be forced, as on NFS, it is retried as before.

**Test.** `TestNameThatIsListedButMissingIsAskedForThreeTimes` and `TestThePlannersLookupOfAListedButMissingNameIsTheFirstOfTwo`, seen to fail without the fix.

**Tried and wrong.** With the planner and the root each counting their own lookups, the case saw 7, and then 4.
