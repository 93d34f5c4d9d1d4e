# With `--readers`, a few seconds of storage errors bench every reader for a minute, and a held job's ranks get EIO

Case: `brief-outage-benches-all-readers`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: an ordinary fault, in a job large enough to be held
- Promise: docs/promises.md, "What stops a job": storage must return errors for 10 s, and `--path` prevents overload. docs/large-jobs.md: "Other readers take its share".
- Shows: 20 nodes, `--readers 8`, 400 ranks, 512 MiB of `--path`, links of 40 Mbit/s. Storage fails for 4 s as the hold ends. Expected: data. Got: all 7 other readers are benched, and 20 to 43 reads give `EIO`. 3 of 3 runs, and 3 of 4 with only 1 s. With no outage, 3 of 3 pass. With an outage and one reader, 2 of 2 pass.
- Cause: `rest` in internal/root/delegate.go benches a reader for `readerRest` after any error, even one that the root gets too. The hold had counted on all readers' links, and the rest must now cross one. The log shows the benching; the rest is inferred.

**Fix.** After a reader's error the root looks at the mount, and gives readers no chunk until that answers. The reader rests only if the file too answered the root at the first attempt, and then for 1 s at first. [The design](../age-spends-no-fetch.md) has the costs.

**Test.** `TestReadersGoOnAfterAnOutageOfStorage`. Without the fix, readers read 1,029 of its 2,400 chunks.
