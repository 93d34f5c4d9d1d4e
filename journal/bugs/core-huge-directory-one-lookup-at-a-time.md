# On FUSE storage the root node looks up a huge directory's names one at a time, so 800 readers get EIO from idle storage that serves them all in a second
Case: `core-huge-directory-one-lookup-at-a-time`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: B10, C20. X37 does not cover it: `--path` names the input, and storage delivers it all in 1 s.
- Trigger: No fault. A flat data set of 54,000 files, the stand-in with 50 ms of latency, and two ranks of 400 threads that each read one file. At less latency it should take more readers (25 s divided by the round trip).
- Shows: About 300 of 800 reads give EIO after 25 s. The control (50,000 files, so not huge) has none. 2 of 2 runs; the control passed each time.
- Cause: storage/entry.go:find forces every lookup that has no listed row, and walk.go:force holds `dir.forcing` (and the kernel's exclusive lock) for a round trip. A ByName directory never has a row. origin/hold.go does not see the need to hold.
- A fix to try: When others wait, use a plain lookup and a forced stat, proved by a shared stat of the directory; or use the published listing.
