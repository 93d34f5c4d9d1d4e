# A dead mount within `--path` input refused a large job that never reads it

Case: `second3-dead-submount-refuses-job`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the fixes of regressions.

**How it showed.** Ranks were held, and then refused.

**Cause.** [A fix](core3-outage-loses-mount-point.md) had the hold blame no mount point.

**Fix.** It blames one whose directory is itself part of the input.

**Test.** `TestRanksAreNotHeldForADeadMountWithinTheirInput`. The case was seen to fail before the fix.

**Tried and wrong.** Nothing else was tried.
