# After an upgrade, `treecache status` says that a healthy cache does not answer

Case: `status-fails-after-upgrade`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: plain use (an upgrade during a job)
- Promise: docs/centre.md: "running jobs keep their caches" through an upgrade. docs/monitoring.md: `status` shows a running cache.
- Shows: 57faf446 runs `treecache start`, and today's program replaces it. `run` and `stop` still work. Expected a status. Got exit 1 and "no node in ... answers: invalid character 'e' looking for beginning of value". 3 runs of 3, and once under Slurm with 3cbe8d6. The old program still shows all nodes up. Control, no upgrade: 0 of 3.
- Cause: inferred. `status` (cmd/treecache/status.go) asks the old node in today's form, and parses its reply as JSON. The reply is not.

**Fix.** `status` becomes the job's own copy of the program, as `run` does.

**Test.** `TestStepsKeepTheirCacheWhenTheProgramIsUpgraded`.
