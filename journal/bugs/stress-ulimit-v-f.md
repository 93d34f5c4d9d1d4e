# No job started under `ulimit -v` below about 7 GB, or `ulimit -f` below 4 GiB
Case: `stress-ulimit-v-f`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** A job that read one small file ended with "map the ledger's memory: cannot allocate memory", or "truncate ledger: file too large".

**Cause.** The ledger's file was sized and mapped at 4 GiB, though a launch uses a few MB.

**Fix.** It is no larger than `ulimit -f`, or a sixteenth of `ulimit -v`. A log that outgrows it moves into the cache process, as when `/dev/shm` is full, and is then lost with that process.
The case runs under 6 GB and 2 GB; it was run with its temporary directory at mode 1777, since a launch now refuses 777. Lower limits were not tried, and `doctor` checks neither.

**Test.** `TestAJobRunsUnderALimitOnFileSize`, seen to fail without the fix. The limit on address space is shown only by the case.
