# Waves do not see software that lies below `--path`, so ranks get `EIO`

Case: `software-below-input-has-no-waves`. Status: fixed.

**Found by** an independent tester (a model) of [the hold's rule](../one-hold.md).

**How it showed.** With `--path /project --software /project/sw` and data that outgrows the caches, all 14 nodes started at once, and 447 reads failed. This came with 641492f0.

**Cause.** The watch of a wave left out all input, which was meant only for input below software.

**Fix.** It leaves out only input whose own path lies in the software.

**Test.** `TestSoftwareBelowTheInputStartsInWaves`.
