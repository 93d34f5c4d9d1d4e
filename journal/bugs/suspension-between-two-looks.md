# A job that was suspended while a wait worked out its deadline got EIO at the thaw
Case: `suspension-between-two-looks`. Section: 10. Status: fixed.

**Found by** an independent tester (a model), after one failure of `TestAJobThatIsSuspendedForLongerThanItsDeadlineGoesOn` in a whole run, at a load of about 170.

**Cause.** `awake.Clock` gave a deadline as a time of day, and the wait then compared that with the present. A suspension between the two counted against it.
A wait first does so 1 s after its request, which is just when that test freezes the job.

**Fix.** The clock says how long is left, from the same reading by which it notices a gap. A suspension after that can only make a wait look again.
The old code could also leave the alarm set for good, if a deadline passed while it was being published.

**Test.** `TestASuspensionThatBeginsWhileADeadlineIsWorkedOutDoesNotEndTheWait`, on a simulated clock. Before the fix its wait ended at the thaw, 20 s early.

**Not shown.** That this race was that run's failure is inferred: it is the only way to that message that reading found.
Real freezes did not hit it with the old code: 10 on starved cores with 60 waiting reads each, and 61 with lookups that may not have waited. The new code passed the same.
