# On NFS, a user's first frozen job failed as lost
Case: `first-frozen-job-lost-on-nfs`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** It started on a node where an ordinary job had just looked for the store.

**Cause.** The node's client remembered that the store was missing.

**Fix.** The way to the store, a link, a record and each version is renewed before it is used. A job that has never had a comment no longer looks for the store.

**Test.** `TestNamesThatAnNFSClientRemembersAreNotTakenForStorage`, on real NFS.
