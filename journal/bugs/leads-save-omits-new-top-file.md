# A save left out a file that was added to the tree's top as it began
Case: `leads-save-omits-new-top-file`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of leads that other testers had left.

**How it showed.** An installer wrote a module in the top, and then named it in a record further down. The snapshot had the record and not the module.

**Cause.** The top's names were pinned before the instant, and never proved.

**Fix.** Pins are [looked at again after the instant](truth-listing-older-than-files.md). A pin of a directory that is still changing then is not exact, so if the top has changed by the time that it starts to read, `diff` fails, and a save takes a new instant, up to ten times.

**Test.** `TestASaveHoldsAllOrNothingOfAnInstallInItsTop`, seen to fail with neither part, and `TestASaveDoesNotTrustThePinOfATopThatIsChanging`, seen to fail without the second.

**Tried and wrong.** At first a save failed at once. Where the top is the first directory that the user can write, each save reads storage's clock there, and 93 to 99 of 120 saves that ran 40 at a time failed each other. Starting again left 31 failing, so a save now also reads the clock on the way to its snapshot, if that is on the same mount, and all 120 passed. `TestASaveStartsAgainIfItsTopChangedForAMoment` and `TestASaveBesideItsTreeLeavesNoTraceInIt` were each seen to fail without their part.
