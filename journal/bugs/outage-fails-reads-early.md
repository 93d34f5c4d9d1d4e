# Errors of storage failed a job after 10 s, though the deadline allows 25

Status: fixed.

**Found by** an independent reviewer (a model), from the manual's list of what stops a job.

**How it showed.** Storage returned errors for 14 s. A read on a healthy node of three got `EIO` after 10.3 s.

**Cause.** One limit of 10 s covered both failed operations and waits for a client to forget a name.

**Fix.** An operation that fails in a way that says nothing of the file is tried again for three fifths of the deadline, or 18 s. The same read now has its data after 14.3 s.
The last 7 s are for the pause before a second fetch, and so that the rank's error still names the cause.

**Cost.** Where storage stays down, the error comes 8 s later. Storage that is unmounted, or denies access, still gets 10 s.

**Test.** `TestAnOutageIsWaitedOutForMostOfTheDeadline`.
