# Three short failures during a long listing lost it for the rest of the job

Case: `failed-pages-exhaust-listing`. Section: 10. Status: fixed.

**Found by** a reviewer (a model) of the code.

**How it showed.** Storage failed three times for 0.2 s while 20,000 names were listed. The directory then gave `EIO` for good, though no page had been served more than twice.

**Cause.** [Each failed request](recovery-lost-replies.md) took one of the whole listing's fetches, whichever page it was for. All failures also shared the patience of the first.

**Fix.** A listing counts as often as its most repeated page, and each page has its own patience. On one node the case now takes 11 s. On three it takes 25 s, since the first failure brings a trial, and the heir then waits 15 s for the last fetch.

**Test.** `TestAListingNeedsLeaveOnlyAsOftenAsOnePageIsRepeated`, seen to fail.

**Tried and wrong.** Nothing else was tried.
