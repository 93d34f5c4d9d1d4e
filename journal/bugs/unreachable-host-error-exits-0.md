# A worker on a host that was cut off got `EIO`, and `run` exited 0
Case: `unreachable-host-error-exits-0`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A worker that came by `ssh` found 0 of 4 parts.

**Cause.** Only hosts with wrapped ranks were doubted.

**Fix.** Each host tells of its first reader of any kind. If it cannot be asked at the end, the job fails. See [the rule](../errors-need-a-reporter.md).

**Wrong guesses.** At first the worker was killed, since no launcher answered. That is needless once the launcher is known to wait for the host's word.

**Cost.** One line from each host. A script's job now fails if a host that it has used is down at the end, even if that host's work was done.

**Test.** `TestAHostThatCannotBeAskedAtTheEndFailsTheJobOnlyIfItWasUsed`, which failed without the fix. The case was right in 5 of 5 runs.
