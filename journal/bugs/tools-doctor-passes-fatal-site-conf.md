# `doctor` passed values of `packs-dir` and `interface` that got jobs cancelled
Case: `tools-doctor-passes-fatal-site-conf`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Only a launch checked them.

**Fix.** The check of defaults covers both, and `doctor` looks for the interface.

**Cost.** None.

**Test.** `TestADefaultThatNoLaunchCanUseIsRefused` fails without the fix. The case is right in 5 of 5 runs.
