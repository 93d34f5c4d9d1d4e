# A launch that sees a stranger's directory at its base starts its ranks, which run the stranger's program
Case: `names-spare-base-runs-strangers-program`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Another user read a lasting prefix in `/proc/mounts`, and made it once `/tmp` had been emptied. The next launch said only "prefix is temporary", ran that user's program by a saved path, and exited 0. 3cbe8d6 refused the launch.

**Cause.** The fix of [`stranger-stops-launch`](stranger-stops-launch.md) took out the check of the usual base, and trusted that nobody knows the name.

**Fix.** A launch that takes a spare base tells each host the lasting names. If one exists in a base that is not the user's, no rank starts (`scratch.CheckHandedOut`). A directory without that name still stops nothing. [A name that is made after the check](seen-prefix-runs-strangers-program.md) remains.

**Cost.** A user who has seen the name can stop launches on that host.

**Test.** `TestNoRankStartsWhereAnotherUserHasMadeALastingPrefix` failed without the fix. The case is right 5 of 5.
