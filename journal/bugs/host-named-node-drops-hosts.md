# A machine called `node` was taken for a heading

Case: `host-named-node-drops-hosts`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Of `master`, `node` and `worker`, only the last had a cache, and the launch exited 0.

**Cause.** `withoutHeading` dropped the first line with a word like a column's caption, and all lines above it.

**Fix.** A word that the name service knows is no heading. A lone word above a heading refuses the file, and a list on one line has no heading.

**Test.** `TestAMachineIsNeverTakenForAHeading`.
