# With `--cache-memory` alone, the cache filled a small disk

Case: `cache-memory-flag-fills-disk`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With 476 MiB free and `--cache-memory 64MiB`, 700 MiB of input left no room for 20 MiB of output.

**Cause.** The default was a cache of 16 GiB in RAM alone. The flag shrank only its RAM, so the rest went to the disk. The reserve came out negative, which turned the guard off.

**Fix.** With that flag alone the size is half of the free disk, or the memory if that is more. The reserve is at least a sixteenth of what was free, and [the budget](../disk-budget.md) is always kept.

**Test.** `TestChosenSizesLeaveTheDiskToTheJob`.
