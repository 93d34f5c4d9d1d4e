# Seven seconds of errors at the launch spent all the fetches of a directory

Case: `watch3-short-outage-at-launch-kills-directory`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the ranks' watcher and other fixes.

**How it showed.** Storage was asked at 0, 5.0 and 5.2 s.

**Cause.** [The planner's fetches count](launch-lost-replies.md), and the root took the last at once.

**Fix.** The root then waits until 15 s after the instant.

**Test.** `TestEveryFetchOfThePlannerCounts`, seen to fail.

**Tried and wrong.** Nothing else was tried.
