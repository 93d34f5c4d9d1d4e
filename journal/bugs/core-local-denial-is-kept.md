# On a local disk, a wrong denial of one second leaves a file of mode 644 giving EACCES for the rest of the job, which exits 0
Case: `core-local-denial-is-kept`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: C12: EACCES comes only where a mode or ACL explains it; any other denial is retried, gives EIO and is not cached.
- Trigger: A job of one machine reads a local file system. A fanotify listener, as an on-access scanner is, denies reads of one file for 1 s.
- Shows: 5 s later the file still gives EACCES, though it can be read without the cache. The report lists it, but the job exits 0. In the control the same denial comes through shared storage, and the file is read. 3 of 3 runs; the control passed each time.
- Cause: storage/access.go:denial returns a lasting refusal whenever `h.mount.class == local`, without looking at the mode.
- A fix to try: Judge local denials by the mode and ACL too.
