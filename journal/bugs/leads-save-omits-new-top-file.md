# A save left out a file that was added to the tree's top as it began
Case: `leads-save-omits-new-top-file`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of leads that other testers had left.

**How it showed.** An installer wrote a module in the top, and then named it in a record further down. The snapshot had the record and not the module.

**Cause.** The top's names were pinned before the instant, and never proved.

**Fix.** Pins are [looked at again after the instant](truth-listing-older-than-files.md). A pin of a directory that is still changing then is not exact, so a save or `diff` also fails if the top has changed by the time that it starts to read.

**Test.** `TestASaveHoldsAllOrNothingOfAnInstallInItsTop`, seen to fail with neither part, and `TestASaveDoesNotTrustThePinOfATopThatIsChanging`, seen to fail without the second.
