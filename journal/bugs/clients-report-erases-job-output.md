# `--report /dev/stdout` erased all that a batch job had printed
Case: `clients-report-erases-job-output`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Under `sbatch`, the job's output file lost every earlier line, and the job exited 0. `--record` did the same.

**Cause.** The file was opened anew, with `O_TRUNC`.

**Fix.** If the program was started with the named file open for writing, on any descriptor, it writes through that descriptor. After `start`, such a report comes out on the standard output of `stop`.

**Test.** `TestAReportFollowsWhatTheJobHasWrittenToItsFile`, seen to fail without the fix.
