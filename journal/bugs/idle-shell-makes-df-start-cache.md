# If a process sat in `/treecache`, a job's `df` started its cache

Case: `idle-shell-makes-df-start-cache`. Group: `site-gaps`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The job ran `df`, wrote its input, and found that missing under `/treecache`.

**Cause.** A bind in which a process sits is kept, so the mount table lists it, and `df` looked there, in the trap.

**Fix.** While the table lists such a bind, the trap leads `df`, `lsof` and any `statfs` to storage, as it does a launch that is planning.

**Test.** `TestDfStartsNoCacheThoughAProcessSitsInTheView`.

**Left.** Another program that calls `stat` on every mount still starts the cache on such a node.
