# After a purge, a stranger's snapshot of the same name was run
Case: `safety2-strangers-snapshot-in-sticky-dir`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the fixes for saving snapshots.

**How it showed.** FILE lay directly in world-writable scratch. Once it was purged, a stranger saved their own there.

**Cause.** A launch trusted whoever had made the link.

**Fix.** In a sticky directory that all can write, FILE must be the user's, root's or that directory's owner's, as `fs.protected_symlinks` has it. So a snapshot that is shared must lie one directory down. A stranger who makes that directory again cannot be told from a colleague.

**Test.** `TestALinkMustLeadToItsMakersVersion`, seen to fail without the fix.
