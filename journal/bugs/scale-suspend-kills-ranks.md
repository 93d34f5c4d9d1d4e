# A job that is suspended for over 25 s with a call in flight has its ranks killed the moment that it is resumed

Case: `scale-suspend-kills-ranks`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** After 40 s in the cgroup freezer, every waiting call failed at once.

**Cause.** Deadlines ran on while the front and its callers stood still.

**Fix.** While anything waits, the front looks at the time once a second. A gap of 20 s or more moves the deadlines that it falls in (`front/awake`). A shorter one still counts, since a front that is stopped alone can last that long.

**Test.** `TestOnlyALongGapThatAWaitLivesThroughMovesItsEnd`, and `TestAJobThatIsSuspendedForLongerThanItsDeadlineGoesOn`, seen to fail.

**Tried and wrong.** One clock for the whole process broke tests that each have a time of their own. It now belongs to the client.
