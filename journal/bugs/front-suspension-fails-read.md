# A job that was suspended while its mount served cached data got a failed read on resume
Case: `front-suspension-fails-read`. Group: `deadline`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The read failed at once, and the job exited 1.

**Cause.** The clock noticed a suspension only while some request waited for an item.

**Fix.** Every request keeps it watching for at least a second (`Clock.Touch`).

**Test.** `TestASuspensionCountsThoughItsRequestWasNotWaiting`. The case is right 5 of 5.

**Cost.** An atomic load for each request. An idle front does not wake for it.
