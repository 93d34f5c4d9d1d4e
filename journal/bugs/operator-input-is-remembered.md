# Input was copied into the user's home when it lay in the `--software` project
Case: `operator-input-is-remembered`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `--software . --path data`, the memory held all 60 MiB of the input.

**Cause.** Whatever lay within a software directory was remembered.

**Fix.** The plan lists the real paths of the `--path` and `--preload` trees that lie in the software, and the root remembers nothing there. A conda environment or venv
is still software by whichever flag it is named. It cost the memory of any other directory that is given to both `--software` and `--path`.

**Test.** `TestInputThatLiesInTheSoftwareIsNotRemembered`, seen to fail without the fix.
