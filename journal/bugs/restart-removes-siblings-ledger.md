# A host that started again removed its other nodes' ledgers

Case: `restart-removes-siblings-ledger`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It was read in the code, and shown by a unit test only. In a job of over an hour, the first node of a restarted host removed the ledgers of the rest, which then counted as rebooted. So could any other job of that user.

**Cause.** `removeOld` removes each ledger that is unlocked and was stamped over an hour ago. A write to a mapping stamps nothing, and a host locks its ledgers one by one.

**Fix.** It spares all of its own job's files, and a supervisor stamps its ledgers every ten minutes.

**Test.** `TestANodeThatStartsAgainRemovesOnlyOtherJobsOldLedgers` and `TestALongJobsLedgerIsNotOldWhenItsNodeIsKilled`.
