# On storage that ignores case, a name in another case is "not found"

Case: `other-case-is-missing`. Section: 3. Status: fixed.

**Found by** the developer (a model), from `review-other-case-kills-front` with 30 names in place of 9,000.

**How it showed.** `x.JPG` opened `x.jpg` on storage, and gave `ENOENT` through the cache.

**Cause.** A listing ruled out every name that it did not hold exactly.

**Fix.** A name that differs from a listed one only in the case of ASCII letters is asked of storage. Where case matters that costs one lookup for the job. Other letters, and Unicode's normal forms, are still ruled out.

**Test.** `TestANameThatIsListedInAnotherCaseIsAskedFor`, seen to fail, and `TestAListingRulesOutOnlyNamesThatItHasInNoCase`. `TestOneListingAnswersEveryMiss` had such a name among its misses, and now has another.

**Tried and wrong.** Such a lookup would give `ESTALE` in a directory that output has changed, as when `make` seeks `makefile`. So a name that neither the listing nor storage has is missing.
