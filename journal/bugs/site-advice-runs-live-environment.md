# At a site, a frozen job that followed the advice of its cancellation ran the live environment

Case: `site-advice-runs-live-environment`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** A job was cancelled for `srun tool`, and told to name it under `/treecache`. So named, the tool ran the live Python by its `#!` line, and exited 0. `srun env A=1 python /treecache/...` ran it too.

**Cause.** The check of a plain `srun` took the first word for the program, and read no `#!` line.

**Fix.** It finds the program and its interpreter as a launch does, from the job's outline. Its only advice is `treecache run --`, since no spelling of a path serves every program. The step cannot be served, because nothing wraps its ranks.

**Test.** `TestAtASiteABareStepOfAFrozenJobRunsNoLiveCodeByThePrefix`, which also follows the advice.
