# Under a low `ulimit -u`, a job with a directory in place held so many threads that the user's next jobs were refused

Case: `held-threads-refuse-other-jobs`. Status: fixed. It began with f609c815.

**Found by** an independent tester (a model).

**How it showed.** Under a limit of 1,024, on 32 cores, each job held 280 threads and not 67. Only 3 of 6 small jobs started.

**Cause.** A node made all its threads at the start, though all of a user's jobs share that limit.

**Fix.** It does so only under a control group's `pids.max`. That reopens [`others-use-up-threads`](others-use-up-threads.md), which is the rarer bug.

**Test.** Only the tester's script.
