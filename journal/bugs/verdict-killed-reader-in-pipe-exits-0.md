# After `start` with no `stop`, a plain `srun` whose shell ignores its killed reader exits 0
Case: `verdict-killed-reader-in-pipe-exits-0`. Group: `verdict`. Status: open.

**Found by** an independent tester (a model) of the fix.

**How it showed.** In `cat | wc`, `cat` is killed with a `treecache:` line, and the job completes.

**Cause.** With no site installation and no wrapped rank, only the reader is killed.

**Fix.** Not tried, for lack of time. The agent could end the batch job, as it does once the launcher has left. That would also end jobs whose `stop` reports the error.

**Test.** `testbed/known/testdata/verdict-killed-reader-in-pipe-exits-0.sh` shows it.
