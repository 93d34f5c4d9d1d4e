# One directory that failed kept every environment from being secured

Case: `securing-waits-for-one-tree`. Status: fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** On a simulated clock, one cached directory gave errors, and nothing of a healthy environment was fetched.

**Cause.** The root looked at each directory in turn, to learn whether it was an environment, and tried again until it knew.

**Fix.** Each has a task of its own, and joins the walk once it is known. The walk starts at each environment, so it needs no rule for the way to one inside another.

**Test.** `TestATreeThatFailsKeepsNoOtherFromBeingSecured`.
