# While a node's own disk is stalled, its first rank whose program is a cached script does not start
Case: `first-rank-waits-for-stalled-disk`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The rank had not run after 45 s.

**Cause.** The wrapper wrote a symlink with the script's name to the node's disk.

**Fix.** The mount serves that symlink (`job.Renamed`).

**Test.** `TestARankGetsItsScriptsNameWithoutWritingToTheNodesDisk` failed without the fix. The case is right 5 of 5.
