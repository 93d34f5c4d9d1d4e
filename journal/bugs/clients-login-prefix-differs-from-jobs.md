# A path that a launch on a login node stores no longer works in jobs with whole nodes, and neither launch says "temporary"
Case: `clients-login-prefix-differs-from-jobs`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).


**How it showed.** A job found 0 of 3 files by a stored path, and exited 0. 3cbe8d6 was right.

**Cause.** There are two lasting names, since a login node shows its own to all, and a launch made only one.

**Fix.** A launch that has a lasting prefix links the other name to it, on each machine, inside the user's private directory. Both names were already checked for another user's directory.

**Cost.** Such a launch reads two more symlinks in the home, on one machine, and waits up to 5 s for each.

**Test.** `TestAPathThatIsStoredOnALoginNodeWorksOnHostsAndTheReverse` failed without the fix. The case is right 5 of 5.
