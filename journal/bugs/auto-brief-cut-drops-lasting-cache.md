# A cut of 7 s made one node drop a cache that was still going on
Case: `auto-brief-cut-drops-lasting-cache`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its rank read live storage in a directory in place.

**Cause.** The agent took silence to mean that no host had ranks.

**Fix.** An agent on `/treecache` never leaves by itself. See [the handover](../giving-back.md).

**Test.** `TestAllHostsGiveThePrefixBackOrNone` and `TestAHostThatIsSilentAsALaunchEndsKeepsTheViewOnAllHosts`. The case was right 5 times of 5.
