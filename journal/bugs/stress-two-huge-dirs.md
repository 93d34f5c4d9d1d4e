# Reading from two huge directories in turn fell to 3 opens a second
Case: `stress-two-huge-dirs`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** With 1,100,000 names in each of two directories, the rate fell more than twentyfold after about 12,000 opens, for good.

**Cause.** Guesses went by both listings, inside each request. Only 2^21 names stay decoded, so each listing evicted the other.

**Fix.** Guesses go by huge listings only up to three quarters of that in all. The case now stays above 1,100 a second after one dip to 252. Nothing is guessed in the huge directories that come later, though each is still listed once. The case made its temporary directory with mode 777, which a launch now refuses; it was run with 1777.
The form on storage whose directories report a small size is not covered here, and was not run.

**Test.** `TestGuessesGoByNoMoreHugeListingsThanStayDecoded`, seen to fail without the fix.
