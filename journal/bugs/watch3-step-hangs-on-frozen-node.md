# A step that starts on a frozen node waits for as long as the freeze

Case: `watch3-step-hangs-on-frozen-node`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the ranks' watcher and other fixes.

**How it showed.** `exec` had no answer for 60 s.

**Cause.** Its calls to the front have no deadline, and its watcher starts only once they are answered.

**Fix.** None was tried, for lack of time.
