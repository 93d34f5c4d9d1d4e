# A rank's `sbatch` passed on a venv's invented path, and failed under an exported `SHELLOPTS`

Case: `clients4-rank-sbatch-shim`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A variable that held `sys.executable` led nowhere in the later job. With `set -e; export SHELLOPTS`, nothing was submitted.

**Cause.** The shim took the venvs' directory off arguments alone. And it set every variable again, even a read-only one.

**Fix.** It takes that off variables too, and sets only those that hold the prefix.

**Test.** `TestAJobThatIsSubmittedFromUnderThePrefixStartsInTheRealDirectory`, which has both, seen to fail.

**Tried and wrong.** Nothing else was tried.
