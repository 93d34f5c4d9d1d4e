# With `LaunchParameters=test_exec`, a cached `mpirun` starts no daemon from a login node
Case: `mpirun-test-exec-misses-wrapper`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model), from the code.

**How it showed.** "An ORTE daemon has unexpectedly failed after launch".

**Cause.** The daemons' wrapper is named by a path beside the prefix, which only the hosts had. The fix of [`user-test-exec-refuses-salloc`](user-test-exec-refuses-salloc.md) linked only the ranks' wrapper.

**Fix.** A login node has a symlink there too.

**Test.** `TestMpirunsSrunFindsTheWrapperOnALoginNode` failed without the fix. There is no script.
