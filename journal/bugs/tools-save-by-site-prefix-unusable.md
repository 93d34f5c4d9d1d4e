# No job could start from a snapshot saved by way of `/treecache`
Case: `tools-save-by-site-prefix-unusable`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The save was confirmed, and every job failed.

**Cause.** The header held the view's path.

**Fix.** A save takes the prefix off both paths. An earlier such snapshot must be saved again.

**Cost.** None.

**Test.** `TestASaveByTheSitesPrefixHoldsStoragesOwnPath` fails at 3cbe8d6. The case is right in 5 of 5 runs.
