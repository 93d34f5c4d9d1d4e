# A `run` on another of the job's nodes started a second cache
Case: `clients-step-on-other-node-starts-new-cache`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Two tasks of one job read different versions of a file.

**Cause.** A running cache was known only by its launcher's lock, which is on one machine. A launcher that had been killed looked the same as one that had been stopped.

**Fix.** A step on one of the hosts uses the node there, whose agent keeps the list of installed environments for it. Its errors fail `stop`, and not the step. After a killed launcher, steps are refused until `stop`.

**Test.** `TestEveryStepOfAJobAndNoOtherUsesItsCache` and `TestAStepDoesNotReplaceACacheThatWasKilled`, seen to fail without the fix.
