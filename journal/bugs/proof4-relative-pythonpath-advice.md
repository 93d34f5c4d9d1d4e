# The launch suggested a flag for a relative `PYTHONPATH` that did not cache it

Case: `proof4-relative-pythonpath-advice`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the fixes of the proof and of recovery.

**How it showed.** With the suggested line, the same directory was called both cached and left on storage.

**Cause.** All that is left on storage went into that line.

**Fix.** Such an entry is named, with its remedy, and stays out of the line. The case has the old line written into it, and so still fails: that line is no longer printed, and still does not cache the entry.

**Test.** `TestARelativeEntryOfPYTHONPATHIsLeftOnStorage`, seen to fail without the fix.
