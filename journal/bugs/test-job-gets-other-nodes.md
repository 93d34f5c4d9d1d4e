# A test's second job ran on other nodes than the test meant

Case: `test-job-gets-other-nodes`. Status: fixed. The fault was the test's.

**How it showed.** `TestRefusedStorageThatTheFirstNodeLacksDoesNotLookEmpty` failed once in a full run on a busy machine: its third job exited 0. With 40 copies, 120 busy loops and a busy disk, it failed 53 times in at most 360, and never in its first job.

**Cause.** Each job asks for two nodes, and reads on n2 by `ssh`. `sbatch --wait` returns while n2 may still be ending the cancelled job before, so Slurm can give the next job n1 and n3.
On a node with no job, `/treecache` shows storage itself. So the pattern matched the real file, and the job rightly exited 0. Forcing n1 and n3 gave just the output of 50 of those failures.
In the other three the pattern matched nothing. I infer that the `ssh` met the ending cache of the job before, on a node that was not its own job's, but did not trace them.

I first guessed that the fence had missed the mount, and then that n2 had planned the job. With n2 and n3, all three jobs failed as they should.

**Fix.** These jobs name n1 and n2. No assertion changed. With 40 copies and the busy loops, but no busy disk, the test then passed 160 times in 160.
An independent checker (a model) found the tests as strict as before: with a fence that ignores refused mounts, all three patterns failed.

**What stays open** is those three failures, as `ssh-meets-ending-job`. By the checker's reading, a process on such a node sees the earlier job's `/treecache` until the epilog has unmounted it.
It can get that job's data, or an error that a pattern swallows, and nothing ends the job that sent it. This has no script, and no fix was tried.
