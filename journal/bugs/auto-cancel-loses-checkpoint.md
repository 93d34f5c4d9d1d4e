# At a site, a rank that saved its work alone lost the other nodes
Case: `auto-cancel-loses-checkpoint`. Group: `cancel`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its first uncached import hung until Slurm killed it.

**Cause.** Slurm runs a node's epilog when that node's steps have ended, and the epilog stopped its cache. The last node had no majority.

**Fix.** At the epilog, a listener that has a cache waits until the epilog has come on every host, or `KillWait` has passed. The news goes up and down a tree. A silent host is waited for, and one that refuses calls for 3 s is passed over.

**Wrong guesses.** The agents' gossip about ranks would have added 3 to 9 s to the end of every job, and needs a guess at which processes use the cache.

**Cost.** A job's nodes come free together, and after a node's failure only at `KillWait`. With a short `PrologEpilogTimeout` the wait is cut, so that no node is drained. A job that first uses the cache after the other hosts have ended still gets none.

**Test.** `TestTheCacheLastsAsLongAsItsRanksAndNoLonger`, jobs `automatic cache` and `run at a site`, and `TestNoHostLeavesBeforeTheLastRankHasEnded`.
The case fails at 3cbe8d6, and was right in 5 of 5 runs after the fix. The new tests have not been run without it.
