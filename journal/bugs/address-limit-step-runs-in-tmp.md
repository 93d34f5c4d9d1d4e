# Under an address limit below 2 GiB, a step that was meant for the cache ran in `/tmp`

Case: `address-limit-step-runs-in-tmp`. Status: fixed.

**Found by** an independent tester (a model) of the fixes for the site installation.

**How it showed.** Under `ulimit -v 2000000`, `srun --chdir=LINK pwd` printed `/tmp` and exited 0, where the link led into `/treecache`.

**Cause.** Since fdd2a7d9 the hooks skipped their check under such a limit, unless the step's words named `/treecache`.

**Fix.** They never skip it.

**Cost.** [`small-address-limit-kills-srun`](small-address-limit-kills-srun.md) is open again for hard limits. That failure is loud.

**Test.** `TestSrunsHooksCheckAStepWhateverItsLimitsAndVariables`. It replaces a test that also wanted a plain step to pass under a hard limit of 500 MB.
