# `status --job` ignores the centre's `remote-shell`, so it fails wherever plain `ssh` does not reach the nodes
Case: `tools-status-job-ignores-remote-shell`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "ssh to n1 failed".

**Cause.** It always ran the default remote shell.

**Fix.** It takes the one that a launch would.

**Test.** `TestWithAnInstallationStatusOfAJobGoesByTheCentresRemoteShell` failed without the fix. The case is right 5 of 5.
