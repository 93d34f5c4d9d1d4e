# `run` took the cache away under a child that a rank had left running

Case: `clients4-child-loses-cache`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The child took an installed package or its input for missing, or died of SIGBUS, and the job exited 0.

**Cause.** At its end `run` asked only about the wrapped processes themselves.

**Fix.** A host's answer to the last poll also tells of processes that have its prefix from a rank. They are treated as [ranks that are left running](clients2-monitor-step-fails-good-job.md).
It costs each host one look through `/proc`. A job that leaves any such process, even `sleep`, ends 2 s later, and its cache stays for as long as that process does.
A child that began with another environment, or has overwritten it, is not seen. `stop`, and a job that the cache has failed, still end the cache under such children.

**Test.** `TestAChildThatARankLeavesRunningKeepsItsCache`, seen to fail.

**Tried and wrong.** To count every process that has the prefix was dropped unbuilt: a shell keeps that variable after `stop`, and so would keep each later cache alive.
