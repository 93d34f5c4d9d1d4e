# If the host that lacked a mount also planned the job, healthy hosts were told that its files did not exist

Case: `proof2-planner-lacks-mount`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** Hosts that had the volume listed it as empty.

**Cause.** The description then lacked the mount too, and only roots compared their tables with it.

**Fix.** A node that has a mount within the job's storage which the description lacks gives `EIO` there. The host that lacks it sees what it would see with no cache.

**Test.** `TestStorageThatThePlannerLackedIsAnErrorAndNotEmpty`, seen to fail with the check taken out.
