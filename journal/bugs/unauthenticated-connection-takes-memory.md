# A connection could send 64 MiB before it was authenticated
Case: none. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of an earlier build.

**How it showed.** Eight took 500 MiB while a job started, and pending handshakes had no limit.

**Cause.** The job's description was read whole before its seal was checked.

**Fix.** A relay reads at most 128 bytes before the pass, and each port has at most 256 unproved connections. Measured on a running job, eight connections that each tried to send 64 MiB, to the node's port and then the relay's, were cut off within 832 KiB, and the peak memory stayed at 120 MiB.

**Test.** `TestAStrangerIsNeitherReadNorAnswered` and `TestSilentConnectionsAreBoundedAndKeepNobodyOut`, which came with the fix.
