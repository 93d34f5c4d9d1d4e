# With `--order`, every save of an unchanged tree wrote a new version
Case: `tools-save-with-order-always-writes`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Nothing recorded which order a version had been given.

**Fix.** The header holds a sum of the layout.

**Cost.** None.

**Test.** `TestOnlyAnotherOrderMakesANewVersion` fails without the fix. The case is right in 5 of 5 runs.
