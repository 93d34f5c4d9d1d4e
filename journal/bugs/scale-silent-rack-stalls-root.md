# When a rack went silent, the root stopped fetching for seconds at a time
Case: `scale-silent-rack-stalls-root`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of large jobs.

**How it showed.** With 40 of 400 nodes silent, 905 of 1,800 reads on the others gave `EIO`.

**Cause.** The root offered an item to its keepers in turn, through the tree. All six lay in the rack, and each one's parent took its own time to find that out. Such items filled the root's backlog.

**Fix.** After the first keeper is lost the root tries the rest itself, all at once, and from then on passes over those that it has found silent.
The simulated reads take 17 s of their 25, so the slack is small, and no job of over 400 nodes was tried.

**Test.** `TestASilentRackDoesNotStopTheRootFromFetching`, seen to fail without the fix.

**Tried and wrong.** I guessed that the rest of the time went to keepers that offer the second copy in turn. To overlap those waits too gave 16.5 s for 16.7, and was left out.
