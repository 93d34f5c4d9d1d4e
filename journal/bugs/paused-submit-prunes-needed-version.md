# A paused submission pruned the version that a waiting job needed
Case: `paused-submit-prunes-needed-version`. Group: `store`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** One submission was stopped after it had read the records. Two more came, with an install between them. The first then removed the older one's version.

**Cause.** It read the records first, and listed the replaced versions afterwards.

**Fix.** It lists the replaced versions first. No later record can name one of those.

**Test.** `TestAPausedPruneSparesWhatWasReplacedMeanwhile`.
