# Ranks ran another user's program from a directory that their host had refused
Case: `neighbours-shared-node-runs-strangers-program`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** Another user made the launch's directory on a node first. The launch went on without that host, and its rank ran the `bin/treecache` there.

**Cause.** The shell that waits for a late host asked only whether `ready` exists. After a host was lost in mid-job, later steps did not even use that shell.

**Fix.** A host that finds the name taken by another user fails the job. The waiting shell checks the owner, and steps use it once any host has been lost. The cost is that a user who wins that race can stop a launch, as one who makes `/tmp/treecache-UID` can. A step that is already being launched when a host is lost is not covered.

**Test.** `TestAJobFailsIfAnotherUserHasMadeItsDirectoryOnAHost` and `TestAHostThatWasLostRunsNoProgramOfAnotherUsers`, seen to fail without the fix.

**Tried and wrong.** To wait until the directory was the user's was safe, but took 25 s to fail.
