# When processes that are no ranks use up `ulimit -u`, the cache's processes crash

Case: `thread-limit-beside-job`. Section: 9. Status: open.

**Found by** the developer (a model) who fixed [`stress-thread-limit-crash`](stress-thread-limit-crash.md), whose tester had foreseen it.

**How it showed.** Another program of the same user took every thread that was left. The cache's processes died with "fatal error: newosproc", and the job failed.

**Cause.** Go aborts when it is refused a thread, and only ranks get the lower limit.

**Fix.** None. Threads made in advance would make it rarer, but there is no firm bound on how many the front uses. That was not tried.
