# A job that never used the cache failed if its first node could not look up its user

Case: `site-unknown-user-fails-plain-job`. Status: fixed.

**Found by** an independent tester (a model), in the change that gives a refused script a status.

**How it showed.** With the user missing from the node's `/etc/passwd`, as when a name service is down, `sbatch --wrap 'echo ran'` waited for as long as the prolog may. It then ended in the state `DEADLINE`, with no output.

**Cause.** The prolog has the user check the script's directory, and took the status 1 for a refusal. `setpriv` gives that too.

**Fix.** A refusal has a status of its own. On such a node, a script that is meant to start in the cache is not checked.

**Test.** `TestAScriptRunsThoughItsNodeCannotLookUpItsUser`.
