# In a third pass, a rank that reads all files' headers before their bodies gets `EIO` for many of them, with no fault
Case: `late-reader-loses-last-fetch`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** A small file's last fetch left the job between its header and its body.

**Fix.** All of it goes into the page cache when a rank begins to read it. The first try lost 9 of 100 files once, probably because orders are dropped until the helper has started. They now wait for it. See [the design and its cost](../fetch-budget.md).

**Test.** `TestASmallFilesLastFetchGoesWholeIntoThePageCache`.

**Runs.** Right 5 of 5.

**Since then** its case has failed once, at 7062be14 on an overloaded machine: 4 of 100 files in the third pass. The next five runs that ended were right. That may be the open `input-third-pass-leaves-slow-node-behind`, and was not traced.
