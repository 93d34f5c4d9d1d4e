# On storage that takes 150 ms for a call, opening one file in a directory of 30,000 gives EIO
Case: `core-lookup-waits-for-long-listing`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Promise: B9, C14, and the list of what stops a job in promises.md: nothing fails, and one rank asks for one file.
- Trigger: No fault. The directory is under the size that counts as huge. Where a directory's size does not show its names, 130,000 names should do it at 25 ms (not run).
- Shows: `cat` gives EIO after 25 s; storage serves such a file in about a second. The control, with twice as many files, passes. 3 of 3 runs; the control passed each time.
- Cause: view/live.go:ruleOut and origin/items.go:directory wait for the whole listing, 235 pages in a row. storage/listing.go:flush marks it as huge only by ManyNames, never by time.

**Fix.** A listing of over 4,096 names counts as huge once it has taken two thirds of a request's patience, about 17 s. Its names so far are published with the mark, so that most lookups find their rows.
A shorter listing that is so late has met an outage, and stays whole.

**Cost.** Such a directory is listed in storage's order. Only [eight lookups with no row pass each run](crowd-passes-late-listing.md) of its listing, so more than that at once can still get `EIO`, as they did before.
When all could pass, 139 of a node's 400 readers failed. With the mark published before the names, 303 failed. A mark after a few seconds, which was the first idea, would bring [the limit of forced lookups](core-huge-directory-one-lookup-at-a-time.md) to far more directories.

**Tests.** The script was right in 6 of 6 runs. `TestOnlyALongListingThatIsSlowInComingCountsAsHuge` fails without the fix.
