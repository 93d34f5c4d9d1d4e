# A job that was submitted from a directory under the prefix started in `/tmp`

Case: `clients4-submit-from-prefix-directory`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A script under `--software .` went to its own directory and ran `sbatch`. The later job found no input, and both exited 0.

**Cause.** The shims took the prefix off arguments and variables, but `sbatch` asks the kernel for its directory.

**Fix.** They go to the real directory first. A rank that starts under the prefix gets a shim with no flag too.

**Test.** `TestAJobThatIsSubmittedFromUnderThePrefixStartsInTheRealDirectory`, seen to fail.

**Tried and wrong.** Nothing else was tried.
