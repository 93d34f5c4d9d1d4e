# A job submitted by `/usr/bin/sbatch` ran another user's program from its `PATH`
Case: `later-job-keeps-removed-paths`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its `PATH` began with the first job's prefix, which another user had made again.

**Cause.** The prefix could be worked out, and was given up.

**Fix.** See [the rule](saved-prefix-path-runs-strangers-program.md). Open MPI's launch agent, which such a job inherits too, is named through the same directory, except at a site installation.

**Cost.** None of its own.

**Test.** `TestAnotherUserCanNeitherMakeASavedPathNorStopALaunch`. The case's script makes the name that 3cbe8d6 used, so any new name would pass it; the test makes the new one. Each failed without the fix.

**Runs.** The case is right 5 of 5.
