# Healthy nodes get `EIO` if the root node's mount fails while storage stalls for 10 s
Case: `failing-root-in-a-stall`. Group: `bad-root`. Status: fixed.

**Found by** the author of [a related fix](denied-root-in-a-stall.md).

**How it shows.** 8 of 8 reads on other nodes gave `EIO` after 15 s. With no stall they took 3.3 s. One run each.

**Cause.** The same: the root's 10 s of retries run out before a rival can show that storage works.

**Fix.** For 12 s after no rival has answered a checkup of a mount, the root tries its failed fetches there again, and reports none (`isUndecided`). Reads then take 15.3 to 15.7 s, in 5 runs of the case.

**Tried and wrong.** To hold back only the fetches that had read nothing passed the case. But the scenario also had files that were read and not yet validated, and those gave 3 errors.

**Test.** The `fail-in-stall` scenario, which has 16 errors without the fix.

**Cost.** During such a stall, a failure on that mount that is no fault of storage also waits, and the rank may be told only that its item came late.
