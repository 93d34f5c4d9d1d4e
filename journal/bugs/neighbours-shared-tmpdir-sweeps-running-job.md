# With TMPDIR on shared storage, a launch removed another machine's running job
Case: `neighbours-shared-tmpdir-sweeps-running-job`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** A second `local` on another node removed the first's directory, whose rank then got `ENOENT` for its input.

**Cause.** A directory's lock holds only within a machine there, and no process of this machine used it.

**Fix.** The directory records its machine's name and boot. Any other machine's is swept only on a local file system. So on shared storage, a killed job's directory stays until a launch on the same machine, or for good once that has rebooted.

**Test.** `TestALaunchOnAnotherMachineLeavesARunningJobsDirectoryAlone`, seen to fail without the fix.
