# On FUSE storage, one hung subdirectory that no rank names makes its healthy neighbours give EIO, and blocks the job's own output beside it
Case: `core-one-hung-name-blocks-directory`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error, and a hang outside the cache
- Promise: C19 (a prefetch never changes an answer), M9 (a failed prefetch does not fail the job).
- Trigger: The working directory has a subdirectory whose lookup hangs, because the volume behind it is down (a stopped mount behind a multithreaded bindfs). Without the cache the neighbours are read at once.
- Shows: `cat input/a` gives EIO after 25 s and the job fails. The rank's `echo >result`, straight to storage, is still blocked then. The control (volume up) passes. 3 of 3 runs; the control passed each time.
- Cause: origin/pin.go:listHints looks at each subdirectory. storage/client.go:forceLookup does so by `linkat`, which holds the parent's inode lock exclusively, and `dir.forcing`, until storage answers. A plain lookup holds it shared. That the prefetch is listHints is inferred.

**Fix.** A guess at a listed directory takes a plain lookup and a fresh stat, one operation more. Its row in the listing vouches for the name.
A forced lookup would wait for it in the kernel, and all later lookups for that one. So while such a guess is out, listed neighbours take a plain lookup and a stat too.

**What remains.** [The job's own output still waits](hung-name-blocks-output.md). A name that a rank asks for, or that the launch memory has, is still forced, and so is one with no row.

**Tests.** The script was right in 5 of 5 runs. `TestAGuessedDirectoryWhoseLookupHangsHoldsUpNoneOfItsNeighbours` fails without the fix.
