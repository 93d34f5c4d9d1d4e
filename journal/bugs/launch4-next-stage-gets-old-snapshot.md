# A `run` that a leftover child called joined the cache of a run that had ended

Case: `launch4-next-stage-gets-old-snapshot`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A first stage wrote a result, and started the next with `nohup`. That one's `run` missed the result, and exited 0.

**Cause.** A leftover rank keeps the agent alive, as for a while [a child did](clients4-child-loses-cache.md), and a live agent was taken for a running cache.

**Fix.** An agent that is told to end after its ranks removes the socket by which its launcher could rejoin. `run`, `start` and `stop` take a host without it for one with no cache.
A host's shim for `srun` still uses the old cache, so that a leftover rank's workers see what it sees. The new launch has a temporary prefix, and says so.
A `run` that begins before the first has ended still joins it.

**Test.** `TestARunThatALeftoverRankCallsStartsItsOwnCache`, seen to fail.

**Tried and wrong.** A new file as the mark was dropped unbuilt: it could be made while the agent is removing its directory.
