# After a reboot, a task farm's next task ran another user's program in place of the wrapper
Case: `lost-host-step-runs-strangers-program`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The other user made the launch's directory again on the rebooted host.

**Cause.** `{treecache-exec}` checked the owner only if a host had been lost before it was expanded.

**Fix.** Under a launcher that treecache does not know, which may use the words at any time, it always stands for the shell that checks.

**Cost.** One shell for each such rank. A script there must pass the words on as `"$@"`.

**Test.** `TestAFarmsLaterTaskRunsNoOtherUsersProgramOnARebootedHost`. Each failed without the fix.

**Runs.** The case is right 5 of 5.
