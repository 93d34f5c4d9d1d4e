# `stop` exited 0 when `--report` or `--record` could not be written
Case: `leads-stop-hides-lost-report`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** With a full disk, `stop` printed the error, left an empty file, and exited 0.

**Cause.** `stop` learned of a failure only from certain words in the daemon's log.

**Fix.** The daemon leaves its outcome in a file of its own. That came with the rule that an error fails the job; only the test is new.

**Test.** `TestStopFailsIfAFileThatWasAskedForCannotBeWritten`, seen to fail with the program of 4be865c.
