# At a site, every `srun` is killed in a job with little address space
Case: `small-address-limit-kills-srun`. Group: `site-harm`. Status: open.

**Found by** an independent tester (a model).

**How it shows.** Under `ulimit -v 500000`, each step prints Go's crash and is aborted. The program crashed under 700000 KiB, and started under 800000. With `ulimit -d`, it crashed under 50000 and started under 100000.

**Cause.** The hooks run a Go program with the user's limits and variables.

**Fixed in part.** They first source `make-room`, which drops Go's variables and raises the soft limits. So a malformed `GOMEMLIMIT` or a soft limit does no harm. A hard limit still does.

**Tried and wrong.** fdd2a7d9 skipped the check under a hard limit below 2 GiB, unless the step's words showed a use of the cache. [Steps then ran in `/tmp`](address-limit-step-runs-in-tmp.md), so that was undone.

**Left to try.** A hook could pass a step after a crash, if its job has nothing to lose. A shell script cannot tell that: a login node does not see the job's cache, and a frozen job on a shared node may be known only by its record. The prolog, which has no such limit, would have to leave word.

**Test.** The script, expected to fail. `TestSrunsHooksCheckAStepWhateverItsLimitsAndVariables` covers the part that is fixed.
