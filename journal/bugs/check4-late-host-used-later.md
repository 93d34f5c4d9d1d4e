# A late host was forgiven if a later worker used it, though an earlier one had found no input

Case: `check4-late-host-used-later`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A driver sent two rounds of tasks by `ssh`. The host joined between them, and the job exited 0.

**Cause.** [A fix](driver-rank-ssh-absent-cache.md) took use of a late host to show that its workers had come in time.

**Fix.** That exception is gone. The cost is that a job with workers now fails for a late host that had no rank, even if all came in time. A driver that is run as a script waits 25 s for such a host.

**Test.** `TestALateHostFailsAJobWhoseWorkerCameBeforeItsCache`, seen to fail.

**Tried and wrong.** A survey at the moment that the host joins was dropped unbuilt. It would miss a first worker that went there.
