# After `start`, the job script's own errors did not fail the job while a step ran
Case: `core2-job-script-error-exits-0`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** A task farm's `[ -f ]` got `ESTALE`, two of three tasks ran, and `stop` exited 0.

**Cause.** `/proc` shows a process's environment as it was at its start. The script gained the prefix later, by `eval`, and so passed for an outsider.

**Fix and test.** Those of [the worker that came by ssh](clients2-ssh-worker-error-ignored.md).
