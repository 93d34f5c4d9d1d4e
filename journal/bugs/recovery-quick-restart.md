# A node that was restarted at once lost its port to its own dying cache process
Case: `recovery-quick-restart`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery.

**How it showed.** The root of two was killed and started again at once. It never had its port again, and the other node got `EIO` for every new file.

**Cause.** The old cache process holds the listener until its arena is unmapped. `node` tried the port once, first of all.

**Fix.** The supervisor binds the port after it has claimed its directory and its ledger, and waits up to 3 s for it. A port that another program keeps delays the start by that much.

**Test.** `TestANodeWaitsForAPortThatIsAboutToBeFree`, seen to fail without the fix.

**Tried and wrong.** To go on trying in the background would mean replacing a working cache process when the port comes, which can spend the fetches that it has under way.
