# At a centre with `LaunchParameters=test_exec`, no rank starts under `salloc ... treecache run -- srun`
Case: `user-test-exec-refuses-salloc`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "srun: fatal: Can not execute".

**Cause.** The wrapper's path existed only on the hosts.

**Fix.** A login node has a symlink there, also at a site installation.

**Test.** `TestSrunFindsTheWrapperOnALoginNode` failed without the fix. The case is right 5 of 5.
