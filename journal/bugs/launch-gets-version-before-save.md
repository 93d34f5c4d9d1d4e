# A launch just after a save ran the version before it

Case: none; the test of the manual's recipe for saving at submission showed it. Section: 4. Status: fixed.

**Found by** the writer (a model) of that recipe.

**How it showed.** A package was changed, the snapshot was saved again on the login node, and the job started within 3 s on a node that had just run the same snapshot. Its ranks imported the old package, and the job exited 0.

**Cause.** The launch followed the snapshot's symlink through the node's cache of names. On NFS that cache lasts for up to a minute.

**Fix.** The launch asks storage about each link on the way, and about its directory, as a save already did.

**Test.** `TestALaunchGetsTheVersionThatAnotherMachineHasJustSaved`, on mock storage, seen to fail without the fix. It has not been run on NFS.
