# A 2 s outage left a false "not found", or an empty listing, for the rest of the job

Case: `truth-outage-becomes-missing`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** A file server's volume was unmounted for 2 s. A file stayed missing afterwards, and a directory of 5,000 names stayed empty.

**Cause.** A call kept what storage had given when its proof failed, so as not to fetch twice, and proved it with a stat from after the outage.

**Fix.** Once a stat shows that storage has lost the inode, all that the call was given is void: a miss, names, content or a link's target. The root then fetches again
under a new grant, once storage answers. That costs one of the three fetches.

**Test.** `TestMissOrListingFromAnOutageDiesWithItsValidation` and `TestAFetchThatDiedWithItsValidationIsMadeAgainUnderANewGrant`, seen to fail without the fix.

Such a listing cannot last into a later launch, since a memory [holds no names](operator-memory-hides-new-file-in-union.md).
