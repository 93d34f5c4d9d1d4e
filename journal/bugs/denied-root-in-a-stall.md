# Healthy nodes got `EIO` if storage stalled while it denied reads to the root alone
Case: `denied-root-in-a-stall`. Group: `bad-root`. Status: fixed.

**Found by** an independent tester (a model), in runs of mixed faults.

**How it showed.** With the root denied and a stall of 9 s, 8 of 8 reads on other nodes gave `EIO` after 10.5 s. With no stall they took 3.8 s.

**Cause.** The root gave up 10 s after the first denial. No rival could win a race during the stall, which used that time up.

**Fix.** After a denial that the permissions do not explain, only the pauses between attempts count towards the 10 s, for up to 20 s in all.

**Test.** `TestAStallDoesNotUseUpThePatienceForADenial`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Cost.** On slow storage, a lasting denial takes up to 10 s longer to give `EIO`.

**What is left.** [A root whose whole mount fails](failing-root-in-a-stall.md).
