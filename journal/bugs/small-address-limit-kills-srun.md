# At a site, every `srun` was killed in a job with little address space
Case: `small-address-limit-kills-srun`. Group: `site-harm`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Under `ulimit -v 500000`, or with a malformed `GOMEMLIMIT`, each step printed Go's crash and was aborted.

**Cause.** The hooks ran a Go program with the user's limits and variables.

**Fix.** They first source `make-room`, which drops Go's variables and raises the soft limits. Under a hard limit below 2 GiB it ends the hook well, unless the step shows a use of the cache. To ignore every crash would have let such a step run in `/tmp`.

**Cost.** Under such a limit, a step that reaches the cache only by a symlink in `--chdir`, or by a cover that only other hosts have, is not checked. One that shows a use still meets the crash, if the limit is too small for Go.

**Test.** `TestSrunsHooksSpareAStepWhateverItsLimitsAndVariables`, which failed without the fix. The case was right 5 times of 5.
