# A frozen project with `pip install -e .` could not run its own command

Case: `frozen-editable-command-refused`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `srun lab-train`, a script in `scripts/` and a compiled program were all refused after the wait in the queue. They had run before 2b59af1c.

**Cause.** The launch asked the user for a `PYTHONPATH` that it could have set itself.

**Fix.** It sets it. See [editable-installs.md](../editable-installs.md).

**Test.** `TestAFrozenProjectsEditableInstallIsServedOrRefused`.
