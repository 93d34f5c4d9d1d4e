# With the mount process dead and the supervisor, lifeline and watcher frozen, a read never ended
Case: `dead-front-hung-supervisor-hangs`. Group: `deadline`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** SIGKILL did not end the rank either.

**Cause.** The frozen processes held the FUSE connection open.

**Fix.** If none of them has run for about 21 s, the cache process stops the ranks that have software there, and kills those processes (`supervisor/lastwatch.go`). It does not hold the anchor itself, since a thread that is stuck on storage would keep that open after its death. The read ends after 27 s.

**Test.** The case "both held" of `TestNoRankRunsAnotherProgramWhicheverOfItsNodesProcessesAreLost` is back, and passed 20 times in each layout. The case is right 5 of 5.

**Cost.** The cache process reads its supervisor's processor time every 3 s.
