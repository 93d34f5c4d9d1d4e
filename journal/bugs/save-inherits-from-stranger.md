# A save took its readers from whatever snapshot its name led to
Case: none. Section: 13. Status: fixed.

**Found by** an independent tester (a model) as a suspicion, which a test confirmed.

**How it showed.** With a link to somebody's public snapshot at FILE, a save with no flag was public. By the code it also took content from that snapshot, for any file whose attributes it claimed.

**Cause.** The previous version was whatever FILE led to.

**Fix.** Only a file of the user's own, in their own `FILE.versions`, is a previous version. A save over a link to another snapshot therefore reads the whole tree, and is private.

**Test.** `TestASaveTakesNothingFromAnotherUsersSnapshot`, seen to fail without the fix.
