# A word that was only named like a launcher had the wrapper put among the program's arguments
Case: `review-script-taken-for-launcher`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the code, by review.

**How it showed.** `./mpirun.sh 4 case` and `timeout 60 PROGRAM logs/mpirun.out x` got `treecache exec ...` as arguments, and exited 0.

**Cause.** Names were cut at their first dot, and after `env` or `timeout` every word was tried. The search for software tried every word of any line.

**Fix.** `cmdline.Parse` reads a line once, for all its users. Launchers have exact names, and only the first program after such wrappers can be one. A launcher that it does not see is still wrapped by its shim.

**Test.** `TestAWordThatIsOnlyNamedLikeALauncherIsNone`, and `TestEachWayToLaunchIsTheSameWithAndWithoutTheCache`, seen to fail without the fix.
