# With `PreemptMode=SUSPEND`, an urgent job made the preempted job's files look missing

Case: `preempted-job-loses-files`. Group: `site-gaps`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** A reader in a session of its own missed its input about 190 times in 2 s, and went on.

**Cause.** Slurm sends SIGTSTP, and stops the job only 2 s later. The urgent job's prolog mounted at once, and the kernel keeps other users out of such a mount.

**Fix.** The prolog waits until every process of any other job on the node is stopped or frozen. At first it gave up after 10 s, [which was wrong](slow-suspend-gives-node-live-view.md).

**Test.** `TestAJobThatIsBeingSuspendedMissesNoFile`.

**Cost.** A job that preempts another starts 2 s later. If the other never stops, the new job is cancelled.
