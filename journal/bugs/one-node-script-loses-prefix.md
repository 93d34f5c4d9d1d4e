# Where each step has its own mount namespace, the script of a job of one node no longer sees the cache that it has started, finds no input, and exits 0
Case: `one-node-script-loses-prefix`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The script found 0 of 6 files. 3cbe8d6 was right.

**Cause.** The prefix was mounted only in the namespace of the cache's step.

**Fix.** The launcher mounts it in its own namespace too, in jobs of any size.

**Test.** `TestAScriptSeesTheCacheThatItStartsInAnotherMountNamespace` failed without the fix. The case is right 5 of 5.

**Since then.** [Such a script is refused](../scripts.md), and the tests assert that instead.
