# A process that set its title lost `TREECACHE_PLAIN_ERRORS`
Case: `clients2-title-loses-plain-errors`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A Perl program that set `$0` was killed for a changed `.py` file.

**Cause.** The front read the variable from `/proc`, where the title had overwritten it.

**Fix.** If the environment there is no list of settings, the front takes what the process enrolled with, or else its nearest ancestor's. A setting that was made for that one child alone is still not seen.

**Test.** `TestAProcessThatSetsItsTitleKeepsItsKindOfErrors`, seen to fail without the fix.
