# A launch changes a directory on storage, and so gives another job `ESTALE`

Case: `review-launch-changes-directory`. Section: 9. Status: open.

**Found by** an independent tester (a model) of the code, by reading it.

**How it showed.** Job B's launch made and removed its clock's probe in a data set's top, which job A then could not list.

**Cause.** Storage's clock can be read only by having it stamp something, and that changes a directory.

**In part.** The probe is now made [in treecache's own directory](../long-jobs.md#the-clock), where the same storage has one. Elsewhere there is no fix. Doing without the probe where treecache has no directory of its own would turn this loud error into new bytes with no error, on any server whose clock
lags. NFS has no `O_TMPFILE`, and a lasting directory for probes would be left in users' data.

`snapshot diff` no longer probes in its tree, and a launch's probe no longer passes for an install.

**Tried and wrong.** Two more ways were thought through, and not built. Putting the directory's modification time back leaves its change time moved, which is what the proof goes by.
Probing beside the user's memory helps only if that is on the same storage, where the working directory, which is tried first, mostly is too.

Two ways that change no directory were tried by hand, on the case's storage. It refuses `O_TMPFILE`, as NFS does. And a listing moved a directory's access time once and never again, as
`relatime` has it, so that shows the clock to one launch a day. Nor can job A admit the directory: a name that came and went leaves the same stamps as one that only went.

**Test.** None.
