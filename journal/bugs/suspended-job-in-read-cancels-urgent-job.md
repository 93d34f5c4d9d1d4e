# An urgent job was cancelled if the job that it preempted was waiting for storage

Case: `suspended-job-in-read-cancels-urgent-job`. Status: fixed.

**Found by** an independent tester (a model) of the fixes for the site installation.

**How it showed.** With `proctrack/linuxproc`, storage stalled under a process of the preempted job. The urgent job, which needed no storage, was cancelled after 10 s.

**Cause.** A thread cannot stop until its call is answered, so the prolog counted it as running. Since 0f855987 that [cancels the new job](slow-suspend-gives-node-live-view.md).

**Fix.** A process counts as suspended if it has been told to stop, and all its threads that have not stopped are waiting for a disk. It has been told if SIGSTOP is pending, or if one thread has stopped.

**Test.** `TestAJobRunsThoughTheOneThatItSuspendsIsWaitingForStorage`, with a reader of one thread and a reader of two.
