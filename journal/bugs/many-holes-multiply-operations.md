# A save made two seeks for every small hole

Case: `many-holes-multiply-operations`. Status: fixed.

**Found by** an independent tester (a model) of [the fix for false holes](false-hole-served-as-zeros.md).

**How it showed.** A file of 256 MiB took 16,609 seeks, where it had taken 1,021.

**Cause.** The survey visited every run.

**Fix.** It gives up after one step for each MiB.

**Test.** `TestASurveyCostsNoMoreThanAFewCallsForEachMiB`.
