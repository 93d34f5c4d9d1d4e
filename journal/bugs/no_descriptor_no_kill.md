# A front with no descriptor left killed nobody, and another module ran
Case: `no_descriptor_no_kill`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** With `ulimit -n 256` and 150 ranks, a failed search went on.

**Cause.** The front needed a descriptor to read `/proc`, and so to know a rank.

**Fix.** Ranks enrol with the front, which then knows them with no descriptor. See [errors-fail-the-job](../errors-fail-the-job.md).

**Test.** `TestARankIsKilledThoughItsMountProcessHasNoDescriptorLeft`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
