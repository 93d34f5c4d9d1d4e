# Once a huge directory had been listed, a name that storage has and does not list was "not found"
Case: `listed-huge-directory-hides-name`. Status: fixed. It was never released.

**Found by** the author of e779cfa8, as a cost, and shown on real processes by an independent tester (a model).

**Trigger.** The storage of [`hidden-name-is-missing`](hidden-name-is-missing.md), with 60,000 files beside the hidden directory. A rank runs `ls`, and then tests for a file below that. At d0525c56 it was found. With e779cfa8 it was missing, and the job exited 0.

**Fix.** A huge directory's listing gives rows, but rules a name out only if storage's answer cannot be validated, as before. So [its misses cost operations again](core-listed-huge-directory-misses-cost.md).
A listing that was marked only for being slow still rules names out, as it did when lookups waited for it.

**Test.** `TestAHugeDirectorysPublishedListingGivesRowsAndHidesNoName`.
