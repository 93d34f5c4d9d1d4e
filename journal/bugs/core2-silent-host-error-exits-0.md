# An error was lost if its host's connection had fallen silent
Case: `core2-silent-host-error-exits-0`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** With the ssh connection to one host dropping packets, a later rank there swallowed `ESTALE`, and `run` and `stop` exited 0.

**Cause.** The launcher doubted only hosts whose last delivered word was that they had ranks. A write into a dead connection succeeds, so the agent kept no news either.

**Fix.** Before its last word the launcher polls every agent. It reaches afresh each host that does not answer, and rejoins the agent through a socket there, which repeats its news and takes the last word. An agent also writes all news to a file, in case it is killed.
It costs one line each way for every host. A dead host can add 12 s to the end, and a job with over 256 silent hosts fails unasked. A host that cannot be reached afresh, and was last known to have no rank, is taken for down and fails nothing.

**Test.** `TestAnErrorIsHeardThoughItsHostFellSilentWithNoRank`, seen to fail without the fix.

**Tried and wrong.** I first designed a last word after the stop. On a connection that is dead in one direction the agent would then end, and take its news with it.
