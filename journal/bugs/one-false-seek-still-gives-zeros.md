# A false `SEEK_DATA` alone still gave zeros

Case: `one-false-seek-still-gives-zeros`. Status: fixed.

**Found by** an independent tester (a model) of [the fix for false holes](false-hole-served-as-zeros.md).

**How it showed.** Twelve records of 4 KiB after 8 MiB of data were served as zeros, live and saved.

**Cause.** Only the blocks check a hole that runs to the file's end, and they were forgiven 64 KiB and 1/256 of the data.

**Fix.** The slack is about 8 KiB, blocks that are fewer than the data vouch for nothing, and `SEEK_DATA` is also asked where there is data.

**Test.** `TestAHoleIsBelievedOnlyIfAllTheEvidenceAgrees`.
