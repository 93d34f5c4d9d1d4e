# A sparse file of many runs had its holes cached

Case: `late-survey-reads-holes`. Status: fixed.

**Found by** an independent tester (a model) of [the fix for false holes](false-hole-served-as-zeros.md).

**How it showed.** The holes filled the caches, and the fourth pass gave `EIO`.

**Cause.** Holes are read until the survey has ended, and were then cached like data.

**Fix.** If storage shows any hole in a file, a chunk of zeros that was read takes no room either.
At first that held for every sparse file (7e80bc24). But many tests fill the caches with sparse files on mock storage, which shows no holes. They would have tested nothing, and one failed.

**Test.** `TestAFileOfManyHolesIsSurveyedAsItIsRead`.
