# A failed automount named `share` was still "not found"

Case: `proof2-failed-automount-named-share`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** `/auto/share` stayed missing on healthy nodes.

**Cause.** The names that programs seek in every ancestor included likely names of mounts.

**Fix.** They are now only `lib`, `lib64`, `HEAD`, `node_modules`, `conda-meta`, `__pycache__`, hidden names and those of configuration files, and never a name that the
launch has found.

**Test.** `TestAutomountersWordValidatesNoMissOfWhatCouldBeAMount`, seen to fail without the fix.
