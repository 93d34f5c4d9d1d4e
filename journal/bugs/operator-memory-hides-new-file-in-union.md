# On a union file system a remembered listing hid new files from every later launch

Case: `operator-memory-hides-new-file-in-union`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The lower layer of an environment gained a plug-in, which no later launch found.

**Cause.** A merged directory shows the times of one layer, and an export hides that it is merged.

**Fix.** Listings are no longer remembered, nor taken from a centre's snapshot. That costs a later launch three operations for each directory: 65 in all for the test's 46 names in 5 directories.
On NFS the listing that was made for its attributes now also gives the names.

**Test.** `TestNamesThatComeAndGoWithNoStampAreSeen`, seen to fail without the fix. The bound on a later launch's operations in that package's tests rose by those three for each directory.
