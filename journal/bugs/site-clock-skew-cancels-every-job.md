# `clock-skew = 10s` got every job that used `/treecache` cancelled
Case: `site-clock-skew-cancels-every-job`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The first use waited 20 s.

**Cause.** Planning waits for twice the skew, and that counted against the holder's patience.

**Fix.** As for [starters that outbid each other](auto-starters-outbid-each-other.md).

**Test.** `TestAStartThatIsGettingOnIsNeitherOutbidNorCancelled`. The case was right 5 times of 5.
