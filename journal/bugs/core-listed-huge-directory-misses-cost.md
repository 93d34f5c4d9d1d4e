# Each missing name in a huge directory is asked of storage, though the node has its listing
Case: `core-listed-huge-directory-misses-cost`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model). The cause is read from the code.

- Kind: needless load
- Promise: C13, B12.
- Trigger: No fault. A rank lists 60,000 names, and then looks for an optional file beside 3,000.
- Shows: Storage is asked for each: 4.5 s, against 0.1 s and none with 20,000 names. 3 of 3 runs; the control passed each time.
- Cause: view/live.go:ruleOut uses only modestList, and the root uses the published listing only after an ESTALE.

**Fix.** A node rules names out once it has decoded all pages, and the root once the ledger has them. `Entry.Huge` tells a directory that goes by name only for its size from one that is known to hide names.

**Cost.** [A name that storage has and does not list](hidden-name-is-missing.md) is now missing in a huge directory too, once that has been listed.

**Tests.** The script was right in 5 of 5 runs. `TestAHugeDirectorysListingRulesNamesOutOnceItIsWholeUnlessItHidesSome` and `TestAHugeDirectorysPublishedListingAnswersLookups` fail without the fix.
