# A file with over 5 GB set aside could never be read

Case: `proof2-preallocated-file-unreadable`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** It gave `EIO` after 10 s.

**Cause.** The rest that was to rule out a truncation was longer than the root's patience.

**Fix.** The rest is at most 8 s. A truncation that frees no block for longer than that is not noticed.

**Test.** `TestFileWithGigabytesSetAsideIsServed`, seen to fail without the fix.
