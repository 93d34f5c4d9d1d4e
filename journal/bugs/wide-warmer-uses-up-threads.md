# On a node with many cores, a job that `ulimit -u` had room for crashed its cache process
Case: `wide-warmer-uses-up-threads`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Four ranks on 16 cores followed a trace from live storage, under `ulimit -u 150`. The launch was accepted, and the cache process then crashed 14 times in one run and 10 in the next.
No rank had an error. At d0525c56 the same job had at most 136 threads, and no crash in 3 runs. On 32 cores, jobs that had fitted were refused.

**Cause.** With [four cores for lookups](../wide-nodes.md) the warmer has about 50 threads, for 18. The check at launch, and the room that ranks must leave, counted none of them.

**Fix.** A node uses one core for each 32 threads of the limit, but may always use seven, which need only the smallest warmer. The estimate counts the warmer where a node has four cores or more.

**Tried and wrong.** To count only the warmer's lanes gave an estimate of 133 where up to 139 ran. One job of two crashed once under a limit of 136.

**Cost.** Under a limit below 1,024 a wide node uses fewer cores. Ranks must leave 18 threads more on 4 cores, and 106 more on 32, than at d0525c56.

**Test.** `TestAWideNodeUsesFewerCoresUnderATightLimitOnThreads` and `TestTheEstimateOfThreadsCountsTheWarmersOnAWideNode` check the rule and the estimate. The jobs above were run by hand.
