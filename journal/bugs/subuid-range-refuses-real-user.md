# At a site, a user whose ID lay in a range of `/etc/subuid` could not launch from a login node
Case: `subuid-range-refuses-real-user`. Group: `site-harm`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** User 120000 was refused by `run` and `local`.

**Cause.** Every ID in a range was taken for a container's. `useradd` gives the first local account 100000 to 165535.

**Fix.** An ID in a range is served if `getent passwd` knows it within 5 s.

**Cost.** The service answers one caller at a time, so a silent name service holds others for those 5 s.

**Test.** `TestAUserWhoseIDIsInASubordinateRangeGetsAPrefix`, which failed without the fix. The case was right 5 times of 5.
