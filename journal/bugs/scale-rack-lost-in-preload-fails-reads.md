# If a rack crashes during a `--path` preload, ranks are let go as if nothing was lost, and get EIO on healthy nodes
Case: `scale-rack-lost-in-preload-fails-reads`. Group: `at-scale`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After 10 nodes of 21 crashed during the hold, about 200 of 1,980 ranks got `EIO`.

**Cause.** The hold went by what had been fetched, and not by what was still kept.

**Fix.** Before it releases ranks, the root checks a sample of 64 items. If one is lost it checks all, and fetches the lost ones again. A loss of a few percent can escape the sample. Both copies still lie on neighbours.

**Test.** `TestTheHoldReplacesWhatIsLostWhileItLasts`. The case is right in 5 of 5 runs.

**Cost.** Up to 64 looks at the end of a hold, and the root keeps the hold's keys until then.
