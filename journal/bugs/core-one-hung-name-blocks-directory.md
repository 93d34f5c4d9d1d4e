# On FUSE storage, one hung subdirectory that no rank names makes its healthy neighbours give EIO, and blocks the job's own output beside it
Case: `core-one-hung-name-blocks-directory`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error, and a hang outside the cache
- Promise: C19 (a prefetch never changes an answer), M9 (a failed prefetch does not fail the job).
- Trigger: The working directory has a subdirectory whose lookup hangs, because the volume behind it is down (a stopped mount behind a multithreaded bindfs). Without the cache the neighbours are read at once.
- Shows: `cat input/a` gives EIO after 25 s and the job fails. The rank's `echo >result`, straight to storage, is still blocked then. The control (volume up) passes. 3 of 3 runs; the control passed each time.
- Cause: origin/pin.go:listHints looks at each subdirectory. storage/client.go:forceLookup does so by `linkat`, which holds the parent's inode lock exclusively, and `dir.forcing`, until storage answers. A plain lookup holds it shared. That the prefetch is listHints is inferred.
- A fix to try: Never force a lookup for a guess; use a plain lookup and a forced stat.
