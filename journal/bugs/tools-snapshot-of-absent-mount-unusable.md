# A snapshot of a directory on the login node's disk could not start a job of several nodes
Case: `tools-snapshot-of-absent-mount-unusable`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Parents were invented only where they were missing, and not where they were refused.

**Fix.** They are invented for any refusal, and give that refusal for all their other names.

**Cost.** None.

**Test.** `TestATreeIsGraftedBelowWhatIsNotServed` fails without the fix. The case is right in 5 of 5 runs.
