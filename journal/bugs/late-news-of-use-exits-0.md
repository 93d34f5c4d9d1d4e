# A job exited 0 though a worker had missed its input, if a mount process stalled or died just after another worker's read

Case: `late-news-of-use-exits-0`. Section: 6. Status: fixed.

**Found by** [one failure of a test](../pool-of-cores.md#other-tests-that-failed-once-under-load), on a machine that was out of process IDs.

**How it showed.** A rank sent workers by `ssh` to a healthy host and to one with no cache. The second found no input, and the job exited 0.

**Cause.** [That job fails](driver-rank-ssh-absent-cache.md) because the healthy host was used and had no rank. The mount process answered the worker first, and told its supervisor of the use in the background. The last poll waited for neither.
With a delay of 5 s put into that background task, `TestAHostWithNoCacheFailsOnlyAJobThatMayHaveSentWorkersThere/by_ssh` exited 0 in 1 run of 1.

That proves the hole, and not that the failure came through it. With no process IDs the first worker may never have started, which leaves [a lone worker](lone-worker-absent-cache.md).

**Fix.** The supervisor shares an eventfd with its mount processes. A caller is counted there before it is answered, and is taken off again if it turns out to take plain errors. The answer to a poll reads the count.

**Test.** `TestTheSupervisorCanSeeACallerBeforeItIsAnswered`. With the same delay, the test above now passes.

**Tried and wrong.** Reasoned through, and not built: to look at the caller before answering it would stall the mount for 0.5 s wherever the caller holds a lock that `/proc` needs, and the supervisor could still answer the poll before it had read its pipe.
