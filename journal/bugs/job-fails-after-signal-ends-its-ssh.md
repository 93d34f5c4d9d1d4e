# After a signal had ended its `ssh` connections, a right job failed with "was up without its cache"

Case: `job-fails-after-signal-ends-its-ssh`. Group: `ending`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** Among 20 hosts, `stop` blamed a healthy one.

**Cause.** One question both asked silent hosts for their states and dismissed them. A host left before it had passed its branch's answers on, and shells then found that branch gone.

**Fix.** All states are gathered before any host is dismissed. `ssh` also runs with SIGUSR1 and SIGUSR2 blocked.

**Test.** `TestEveryHostRefusesRanksAndIsCountedBeforeAnyIsDismissed` and `TestAWarningToAWholeJobEndsNoSSH`.
