# 257 silent hosts failed a right job, though they had never had a rank

Case: `scale-9600-silent-idle-hosts-fail-job`. Section: 10. Status: fixed.

**Found by** an independent tester (a model), with Slurm and the agents mocked.

**How it showed.** Of 9,600 hosts, 257 did not answer the last poll. The job failed with "there is no word from", where with 256 it did not.

**Cause.** The launcher asked at most 256 silent hosts afresh, and failed a job that had more.

**Fix.** All are asked. The case showed at 57faf446 and not at d0525c56, in one run of each. [Other hosts now do the asking](../one-control-tree.md), so that it takes no shell for each.

**Test.** `TestOfThousandsOfHostsARackThatNeverHadARankMayFallSilent` is the case with today's protocol, and passed 20 times of 20. `TestSilentHostsThatNeverHadARankFailNoJobAndCostSeconds` has up to 20,000 hosts, on a simulated clock.

**Tried and wrong.** Nothing else was tried.
