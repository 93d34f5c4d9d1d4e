# With a long `--deadline`, a storage error of one second stalled a read for minutes
Case: `core-long-deadline-delays-retry`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--deadline 1h` the read was still waiting after 40 s.

**Cause.** The second fetch waited for a fifth of the patience.

**Fix.** It waits at most 5 s. The last fetch comes as late as before, so an outage that outlasts the second try still costs most of the deadline.

**Test.** `TestALongDeadlinePutsOffOnlyTheLastFetch`. The case is right 5 of 5.
