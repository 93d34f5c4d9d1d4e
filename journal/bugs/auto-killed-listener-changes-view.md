# A killed listener made a running `start` give `/treecache` back
Case: `auto-killed-listener-changes-view`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The next step read a newer view, and `stop` exited 0.

**Cause.** The agent took the end of its input for its launcher's.

**Fix.** An agent on `/treecache` never leaves by itself, and a new listener takes the tenancy up from its files. See [the handover](../giving-back.md).

**Test.** `TestAStartedCacheKeepsThePrefixThoughItsListenerIsKilled`. The case was right 5 times of 5.
