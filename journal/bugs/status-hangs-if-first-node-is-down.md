# `status --job` hangs if the job's first node is down

Case: `status-hangs-if-first-node-is-down`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- **Kind:** needless error (an ordinary fault).
- **Promise:** O7 with S5: it works from any machine, and a lost node only delays the others.
- **How it shows:** n1 of three is cut off. On n2, status says "2 of 3 nodes up". On the login node it gives no answer in 40 s (60 s by hand): it waits for `ssh`. That is just when staff would ask.
- **Runs:** 3 of 3 for each form, at 8b7be746. Script: `status-hangs-if-first-node-is-down.sh`.
- **Control:** n3 is cut off.
- **Cause:** `askFirstHost` (cmd/treecache/status_job.go) tries only the first host, with no time limit.

**Fix.** It asks the first, last and middle host, each when the one before has failed or been silent for 3 s, and gives up after a minute.

**Test.** `TestWithAnInstallationStatusOfAJobPassesOverAHostThatDoesNotAnswer`.
