# After a SIGTERM that a job survived, a 12 s cut of its first node ended the cache on all others
Case: `warned-job-loses-cache-in-brief-cut`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** 15 s after the cut had ended, the rank got `EIO`. It was new since 3cbe8d6.

**Cause.** After that signal, agents give up on a silent launcher. `Relay.Linger` then took silent hosts for hosts with no ranks.

**Fix.** That of `start-brief-cut-ends-cache-under-rank`: hosts stay for up to 5 minutes while another is silent. Nothing was done to let an agent hear its launcher again.

**Test.** `TestHowLongHostsStayForOneThatNeverLingers`, since [one tree](../one-control-tree.md) has replaced the gossip. The case is right 5 of 5.
