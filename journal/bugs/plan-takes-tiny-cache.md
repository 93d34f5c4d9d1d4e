# `plan --cache-memory 1MiB` wrote a job that nodes refuse
Case: none. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `plan` exited 0, and every `node` then failed.

**Cause.** Only nodes checked the sizes.

**Fix.** `plan`, `run` and `start` make the same check first.

**Test.** `TestPlanRefusesACacheThatNodesWould`, seen to fail without the fix.
