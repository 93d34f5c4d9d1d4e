# A sparse file of many runs had its holes cached

Case: `late-survey-reads-holes`. Status: fixed.

**Found by** an independent tester (a model) of [the fix for false holes](false-hole-served-as-zeros.md).

**How it showed.** The holes filled the caches, and the fourth pass gave `EIO`.

**Cause.** Holes are read until the survey has ended, and were then cached like data.

**Fix.** A sparse file's chunk of zeros takes no room, however it was learnt.

**Test.** `TestAFileOfManyHolesIsSurveyedAsItIsRead`.
