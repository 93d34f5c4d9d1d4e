# While storage stalls, a small read takes 48 s if other ranks have announced many thousands of single pages
Case: `advised-pages-pass-deadline`. Group: `deadline`. Status: open.

**Found by** the author of the fix for larger records.

**How it showed.** As [the case with larger records](front-advised-reads-pass-deadline.md) did.

**Cause.** A read ahead of one page looks like the read of a page that is needed, so it is not refused.

**Fix.** None was tried. `mayAwaitReply` could tell them apart, but a wrong guess would give a program an error that nothing reports.

**Test.** Its script. It showed in the one run, and the control passed.
