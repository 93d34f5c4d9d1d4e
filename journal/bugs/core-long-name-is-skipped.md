# A file whose name had over 255 bytes was listed but silently skipped
Case: `core-long-name-is-skipped`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The mount answered `ENAMETOOLONG`, which fails no job.

**Fix.** Such a name gives `EIO` if the node has a listing with it. It is still not served, and with no listing it still gives `ENAMETOOLONG`.

**Test.** `TestALongNamePassesForMissingOnlyIfStorageLacksIt`, seen to fail without the fix. The case was right in 5 of 5 runs.
