# A private snapshot was saved into another user's directory, who swapped it
Case: `neighbours-save-trusts-strangers-versions`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** In sticky scratch, another user made `FILE.versions` first, and renamed their own snapshot over the version. The job ran their program.

**Cause.** A save took whatever existed under that name, and a launch followed the link wherever it led.

**Fix.** A save and `prune` refuse a directory that is not the user's, and work through its descriptor. A launch refuses a link that leads through what a third user owns, which also covers earlier saves and a directory made again after a purge. Where others can replace the link itself, nothing is checked. The cost is that two users can no longer take turns at saving under one name.

**Test.** `TestAnotherUsersDirectoryOrLinkIsRefused`, `TestALinkMustLeadToItsMakersVersion`, seen to fail without the fix.
