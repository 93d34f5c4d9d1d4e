# Another user's empty directory on one node stopped every launch
Case: `stranger-stops-launch`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `mkdir /tmp/treecache-UID` gave "no rank was started".

**Cause.** Saved paths would have led into that directory, so the launch refused.

**Fix.** Making the directory no longer captures saved paths. The launch takes a spare one with a random name, and says so. A host that answers only after that choice, and on which the directory is another's, still fails the job.

**Cost.** Each such launch leaves an empty directory on its nodes.

**Test.** `TestAnotherUserCanNeitherMakeASavedPathNorStopALaunch`. The case's script makes the name that 3cbe8d6 used, so any new name would pass it; the test makes the new one. Each failed without the fix.

**Runs.** The case is right 5 of 5.
