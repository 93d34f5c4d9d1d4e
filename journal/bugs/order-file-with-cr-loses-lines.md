# An order file with bare CR line ends keeps only its first line
Case: `order-file-with-cr-loses-lines`. Status: fixed.

**Cause.** Order files were split at LF alone, and what followed a line's fields was ignored. Host files and `site.conf` each had their own, better code for this.

**Fix.** All three go through `textfile.Lines`.

**Check.** 47 variants of one sample of each, as editors save and people type them: 42 gave the same result, three empty files or values were refused with the cause, and two that had lost content showed just that.

**Test.** `TestOrderFileKeepsOddNamesAndForgivesEditors`.
