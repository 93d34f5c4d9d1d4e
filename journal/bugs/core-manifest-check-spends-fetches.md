# In a huge directory that ranks do not list, `stat` on four nodes uses up the input's fetches, and its first read fails
Case: `core-manifest-check-spends-fetches`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model). The cause is read from the code.

- Kind: needless error
- Promise: C10; edge-cases.md (calls of `stat` do not count); prefetch.md (content only up to a quarter of the cache).
- Trigger: No fault. Four nodes in turn take the sizes of 280 files of 1 MB, which outgrow the caches, in a directory of 60,000. Their names come from a manifest.
- Shows: The fourth node's `stat`, and then the first read, fail for about 178 files. 2 of 2 runs; the control, which lists first, passed each time.
- Cause: view/stat.go:getEntry asks for attributes alone only if a decoded listing says DT_REG. That is the line of core-untyped-listing-stat-spends-fetches, but this needs no unusual storage.

**Fix.** A node that has been given too much unread content asks for attributes alone also where no listing gives the name's type. Such a stat may be a miss, so it takes a grant, which is given back if the name exists.
A miss that a stat has found answers the entry too.

**Tests.** The script was right in 5 of 5 runs. `TestInAHugeDirectoryAStatTakesNoContentAndNoListingAnswersMisses` fails without the fix.
