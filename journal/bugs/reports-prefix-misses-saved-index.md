# Under the prefix, cfgrib ignores its saved index and scans the file at each open
Case: `reports-prefix-misses-saved-index`. Group: `daily`. Status: limit.

**Found by** an independent tester (a model) of 57faf446.

**How it shows.** In one run at a7cbcbe9, five opens made five scans in 6.8 s. With no cache they made none, in 0.7 s.

**Why it is a limit.** The index holds the path for which it was made, and the prefix is another path. Promise 5 allows no new index. The manual says to use `--in-place`.

**The advice misses it.** The report names `--in-place` for an index only after a refused write. This run's report had no such write and no advice, though cfgrib itself printed "Ignoring index file".

**Script.** None is kept, since it needs cfgrib.
