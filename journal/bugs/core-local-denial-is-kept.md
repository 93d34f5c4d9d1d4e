# On a local disk, a wrong denial of one second lasted for the rest of the job
Case: `core-local-denial-is-kept`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Any local denial was taken for an answer.

**Fix.** It is judged by the mode and ACL, as on shared storage.

**Test.** `TestALocalDenialThatTheModeContradictsPasses`, which was not run without the fix. The case was right in 5 of 5 runs.

**Cost.** A lasting denial by a security module now gives `EIO`, and fails the job.
