# A step with `--multi-prog` before `--chdir=/treecache/...` ran in `/tmp`
Case: `clients-site-multi-prog-runs-in-tmp`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Its tasks found no input, and the job completed.

**Cause.** The hook stopped reading at the first option that cannot be wrapped.

**Fix.** It reads on, and takes an unknown option to have a value. So an unknown bare option just before `env --chdir=/treecache/...` gets a step refused.

**Test.** `TestAStepsDirectoryIsFoundPastOptionsThatHideItsProgram`. The case was right 5 times of 5.
