# One directory that gives EIO in `--path` input refuses a large job that never reads it

Case: `leads-bad-directory-refuses-job`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) who followed up earlier leads.

**How it showed.** Ranks were held for 12 patiences, and then refused.

**Cause.** The hold took every failure for an outage, and tried again for ever.

**Fix.** It gives up on an item that has failed twice while storage answered for its directory, and warns. A rank that wants the item still tries. `--preload` still insists.

**Test.** `TestRanksAreNotHeldForADirectoryThatAloneCannotBeListed`, seen to fail.

**Tried and wrong.** Nothing else was tried.
