# Where storage's clock lagged, an install soon after a save went unnoticed

Case: `leads-lagging-clock-hides-install`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** With storage 5 minutes behind, a package that was replaced 2 s after the save brought no warning.

**Cause.** Storage's stamp was compared with the saver's clock.

**Fix.** The header keeps the latest change time in the tree, so no clock is compared with another. It also keeps a fingerprint of the names in each directory of packages, which shows an install in an image or a union.
What the saver could not read is judged by storage's clock too. A snapshot of an earlier release is still judged by the saver's.

**Test.** `TestAnInstallSinceTheSaveIsNoticedWhereverItIsAndWhateverStorageStamps`, seen to fail without the fix.

**Tried and wrong.** Comparing with the manifest's records was given up: the launcher would spend one of the manifest's three fetches.
