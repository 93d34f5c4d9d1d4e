# On FUSE storage the root node looks up a huge directory's names one at a time, so 800 readers get EIO from idle storage that serves them all in a second
Case: `core-huge-directory-one-lookup-at-a-time`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Promise: B10, C20. X37 does not cover it: `--path` names the input, and storage delivers it all in 1 s.
- Trigger: No fault. A flat data set of 54,000 files, the stand-in with 50 ms of latency, and two ranks of 400 threads that each read one file. At less latency it should take more readers (25 s divided by the round trip).
- Shows: About 300 of 800 reads give EIO after 25 s. The control (50,000 files, so not huge) has none. 2 of 2 runs; the control passed each time.
- Cause: storage/entry.go:find forces every lookup that has no listed row, and walk.go:force holds `dir.forcing` (and the kernel's exclusive lock) for a round trip. A ByName directory never has a row. origin/hold.go does not see the need to hold.

**Why a name with no row must be forced.** A FUSE client may remember where a name led before the instant, for as long as its server likes. If another file has taken the name by then, the old one's fresh stat shows only stamps from before the instant.
So a plain lookup and a stat can give the wrong file, which `TestClientThatRemembersNamesForLongIsMadeToAskAgain` shows. The kernel asks its server regardless only for a name that is to be created or renamed over, and holds the directory's lock meanwhile.
A listing is the only other word of storage's on a name. So n names of a directory of N take at least the smaller of n and N/128 round trips. Here that is 422 of 50 ms, with 25 s allowed.

| tried or weighed | result |
|---|---|
| **rows from a huge directory's published pages (kept)** | If ranks list the directory first, 800 reads take 2.0 s. At d0525c56, 122 of a node's 400 still failed. The script lists nothing, and 172 of 400 fail. |
| listing while names are forced | The two take turns at the lock, so each goes at half speed. [With 50,000 names](core-lookup-waits-for-long-listing.md) and a lead of 17 s for the listing, 139 of 400 failed. |
| waiting 4 s for the client to forget | It is a guess, and brings the wrong file back. Not built. |
| `RESOLVE_CACHED`, to learn that the client lacks the name | It also fails for a name that a listing has cached. [It was rejected before](../remembered-launches.md#one-operation-on-fuse). |

**Fix.** On FUSE storage whose first stats take 10 ms or more, a job that is not held still waits until the huge directories of its input are listed (`root/flat.go`). A held job lists them anyway.
The script's 800 reads then take 2.0 s. To list only once a crowd has come was weighed: the listing alone takes 21 of its 25 s.

**Cost.** Such a job starts later by the listing, here 21 s, and at most 100 s. One that lists the directory itself loses nothing.

**Not covered.** Input that `--path` does not name, a directory that the three ways of the sample miss, and one whose own size is over 8 MiB. Nearer storage needs over 2,500 readers at once, in a job that is not held.

**Test.** `TestAHugeDirectoryOfInputOnDistantStorageIsListedBeforeRanksStart`.
