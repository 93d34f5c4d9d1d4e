# On storage that takes 150 ms for a call, opening one file in a directory of 30,000 gives EIO
Case: `core-lookup-waits-for-long-listing`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: B9, C14, and the list of what stops a job in promises.md: nothing fails, and one rank asks for one file.
- Trigger: No fault. The directory is under the size that counts as huge. Where a directory's size does not show its names, 130,000 names should do it at 25 ms (not run).
- Shows: `cat` gives EIO after 25 s; storage serves such a file in about a second. The control, with twice as many files, passes. 3 of 3 runs; the control passed each time.
- Cause: view/live.go:ruleOut and origin/items.go:directory wait for the whole listing, 235 pages in a row. storage/listing.go:flush marks it as huge only by ManyNames, never by time.
- A fix to try: Mark a listing as huge once it has taken a few seconds.
