# A child of a frozen job imported the live editable project

Case: `frozen-editable-child-runs-live`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The rank imported the frozen package from beside its script. A command that it started imported the edited one, and the job exited 0.

**Cause.** Since 2b59af1c nothing was done for an editable install if the script lay at its top. That helps only the first process.

**Fix.** Ranks get the directory at the end of `PYTHONPATH`, under the prefix. Its packages also go in place where that is allowed. See [editable-installs.md](../editable-installs.md).

**Test.** `TestAFrozenProjectsEditableInstallIsServedOrRefused`.
