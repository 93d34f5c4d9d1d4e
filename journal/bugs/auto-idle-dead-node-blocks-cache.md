# An idle node's dead cache kept the automatic cache from starting anywhere
Case: `auto-idle-dead-node-blocks-cache`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A step on healthy nodes was cancelled after 20 s.

**Cause.** Only an agent could give the prefix back, so that node's voter refused for good.

**Fix.** The listener gives it back for a dead agent. See [the handover](../giving-back.md).

**Test.** `TestAHostWhoseAgentWasKilledGivesThePrefixBackWithTheOthers`. The case was right 5 times of 5.
