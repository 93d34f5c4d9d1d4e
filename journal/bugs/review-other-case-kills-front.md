# A panic in a guess ended the front, and the node's mount with it
Case: `review-other-case-kills-front`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the code, by review.

**How it showed.** On storage that ignores case, a rank opened `x.JPG` for `x.jpg` in a huge directory, and the front died of an index out of range.

**Cause.** The rule for directories indexed its marks for a name that the listing lacked, and nothing recovered from a panic in a guess.

**Fix.** An earlier change had the rule see only listed names, so the case passed already. Now a panic in a step, a sweep, or the rule for directories ends only that guess, and the first is logged with its stack. The goroutines in which a replay looks up misses and hurries a step are not covered.

**Test.** `TestAPanicInAGuessFailsNoRead`, seen to fail without the fix. The other-case name itself is shown only by the case.
