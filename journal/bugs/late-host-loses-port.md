# A late host had no cache if another job held the usual port there

Case: `late-host-loses-port`. Status: fixed.

**Found by** CI. `TestTwoJobsShareNodesAndEvenAskForOnePort` lost a host to "address already in use", but only under load.

**Cause.** Each host reserves a free port and tells the launcher, which waits 2 s for stragglers and then describes the job. A host that is later is expected at the usual port.
Load made one host late, the other job had that port, and the agent took the failed `bind` as fatal. The first guess, a race between two `bind` calls, was wrong: the search for a port handles that.

**Fix.** The agent leaves a guessed port to the node, which already had a rule for this: it waits 3 s, and then serves its own ranks but no other node.
Late hosts are always a minority, so the job keeps its majority. The end report lists such a node as down, since nobody can dial it. A port that a host file names still fails at once, unless it is also the usual one.

**Not taken.** Telling the other nodes the late host's real port would make the job's description changeable, for a case that needs two jobs with one port and a late host.

**Test.** `TestALateHostWhosePortIsTakenServesItsRanks` pauses the host's `slurmd`, and failed with the same message before.
