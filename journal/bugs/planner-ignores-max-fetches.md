# The launch took two fetches of an item, and its review a third, under `--max-fetches 2`

Case: `planner-ignores-max-fetches`. Section: 10. Status: fixed.

**Found by** a reviewer (a model) of the code.

**How it showed.** Reads failed for the first 7 s of a launch. A venv's `pyvenv.cfg` then gave `EIO` for the whole job.

**Cause.** [The planner's limits](launch-lost-replies.md) were constants.

**Fix.** Below 3 the planner takes one fetch, and only its review a second. After a lost reply it waits 5 s as before, and leaves the item to the root, so the launch must do without it.
With `--max-fetches 1` the root still has its own fetch of what the launch asked for and could not keep, since the job could otherwise never read that. This is from reading the code: a launch of a venv with no fault served nothing twice.

**Test.** `TestThePlannerLeavesTheLastOfTwoFetches`, seen to fail.

**Tried and wrong.** At first the planner gave up with no wait. The root would then have spent the last fetch in the same short outage.
