# A pause of a whole job for 1.1 to 3 s deposed its healthy root

Case: `short-pause-deposes-the-root`. Status: fixed.

**Found by** an independent tester (a model), who froze all processes at random under the tests, and wrote the fix.

**How it showed.** The root was voted out in 9 of 10 jobs, and two of those read a file twice. A pause of 4 s did no harm.

**Cause.** The ledger discounts only the time by which it wakes late for a deadline. A standby's only deadline was its election, so a pause that ended near it counted as the root's silence.

**Fix.** A standby also has a deadline one heartbeat before its election. A root that is really lost is found no later.

**Test.** `TestAPauseOfAnyLengthCausesNoElection` had 165 elections in 500 pauses, and now has none.
