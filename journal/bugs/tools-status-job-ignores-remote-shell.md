# `status --job` ignores the centre's `remote-shell`, so it fails wherever plain `ssh` does not reach the nodes
Case: `tools-status-job-ignores-remote-shell`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error (minor: monitoring.md says "by `ssh`", and the message gives an `srun` line)
- Promise: O7 (from any machine), S19
- Trigger: `remote-shell` in site.conf, and a plain `ssh` that is refused.
- Shows: "ssh to n1 failed". 3 of 3; the control is right.
- Cause: cmd/treecache/status_job.go:askFirstHost uses defaultRemoteShell.
- A fix to try: take the site's value and TREECACHE_REMOTE_SHELL.
