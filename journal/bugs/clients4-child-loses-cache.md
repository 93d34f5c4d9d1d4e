# `run` takes the cache away under a child that a rank has left running

Case: `clients4-child-loses-cache`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The child took an installed package or its input for missing, or died of SIGBUS, and the job exited 0.

**Cause.** At its end `run` asks only about the wrapped processes themselves.

**Fix.** None. Wait for the child, or start it as a step of its own.

**Tried and wrong.** A host's answer to the last poll also told of processes that had its prefix from a rank, and the cache stayed for them. That mended this case, and was undone.
Any watchdog's `sleep` then [kept a whole cache](launch4-lingering-caches-pile-up.md), and a daemon [held the job's nodes](launch4-child-holds-job.md).
It also missed a child that was still in `exec` of a cached program (`launch4-starting-child-loses-cache`), whose environment Linux shows as empty.
