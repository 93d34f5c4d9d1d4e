# With a default ACL on `--tmp-dir`, another user's program ran as the job's user

Case: `operator4-default-acl-runs-colleagues-program`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, and of two users on one node.

**How it showed.** A colleague put a file of their own in place of `bin/treecache`, and the launch ran it. With nobody interfering, every job failed there.

**Cause.** The shell that starts an agent relied on `umask 077`, which a default ACL overrides. The only check of the mode was made by the program that had been swapped.

**Fix.** It makes both directories with `mkdir -m 700`, which also masks the ACL. The product's other directories were already made with that mode.

**Test.** `TestADefaultACLOpensNoLaunchsDirectory`, seen to fail without the fix.
