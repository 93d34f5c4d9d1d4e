# `ls -l` gives EIO after 25 s for a small file whose content is offline, though no rank opens it
Case: `core-stat-needs-content`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: C19 (a prefetch never changes an answer), M2, M9.
- Trigger: One file of 500 KB has its reads held by fanotify, as hierarchical storage does. Storage gives its attributes at once.
- Shows: `ls -l` shows `?????????` and exits 1. In the control the offline file has 2 MiB, and `ls -l` works. 3 of 3 runs; the control passed each time.
- Cause: origin/fetch.go:prepareEntry reads a small file with its entry, and a lookup has no way to get the attributes if that read hangs or fails.
- A fix to try: Let a lookup whose entry is late or has failed ask for the KindStat item.
