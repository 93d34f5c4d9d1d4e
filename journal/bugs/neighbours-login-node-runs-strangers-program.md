# On a login node, `run` ran another user's program
Case: `neighbours-login-node-runs-strangers-program`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** Under `salloc`, another user made the launch's directory on the login node, with a `bin/treecache` in it. `treecache run -- ./script` ran that, and exited 0.

**Cause.** A file of that name was taken as proof that the machine is one of the job's hosts.

**Fix.** The directory must pass `owned.Private`: it is the user's, and nobody else can write to it or swap anything above it. The same check guards `status` and the end report. The launcher also makes the name itself (see `stable-prefix-on-login-node`).

**Test.** `TestALoginNodeRunsNoProgramFromAnotherUsersDirectory`, seen to fail without the fix.
