# A path that a job saved ran another user's program in the next job
Case: `saved-prefix-path-runs-strangers-program`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Another user made `/tmp/treecache-UID` between two jobs, and the second ran a saved `sys.executable`.

**Cause.** The prefix had a name that anybody could work out, and it was given up at the job's end.

**Fix.** Every prefix has a random name inside `/tmp/treecacheUID`, which is private and never removed (`scratch.Base`). Where that is missing, others do not know what to make.
The lasting prefix takes its name from a secret in the user's home. A launch on one machine with no scheduler has a secret of its own, since all can see it on a login node.
[A name that was seen in use](seen-prefix-runs-strangers-program.md) remains.

**Wrong guesses.** These were only reasoned about. A mount point in the home cannot be made by others, but every path walk on every node would then depend on shared storage. A path through `/proc/PID` differs between hosts.

**Cost.** One directory for each user and node stays. A launch with whole nodes reads one symlink in the home, on one machine, and waits up to 5 s for it. Paths that 3cbe8d6 handed out no longer work.

**Test.** `TestAnotherUserCanNeitherMakeASavedPathNorStopALaunch` and `TestTheLastingPrefixIsNamedByASecretInTheHome`. The case's script makes the name that 3cbe8d6 used, so any new name would pass it; the test makes the new one. Each failed without the fix.

**Runs.** The case is right 5 of 5.
