# A save in a job's user namespace recorded `nobody`, and later jobs ran other code

Case: `operator4-save-in-job-records-nobody`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, and of two users on one node.

**How it showed.** A colleague's directory that the lab's group could read was denied in every job with that snapshot. Python imported another package, and the job exited 0.

**Cause.** A user namespace shows all IDs that it does not map as 65534, and the save kept that.

**Fix.** `save` and `diff` fail on a file whose owner or group the namespace hides. The true one cannot be learned there. Snapshots that were saved so must be saved again.

**Test.** `TestOwnersThatAUserNamespaceHidesAreNotSaved`, seen to fail without the fix.
