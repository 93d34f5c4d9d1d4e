# After `pip install`, a step that `sys.executable` launched ran the old package
Case: `clients2-driver-step-runs-old-package`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of launchers and clients.

**How it showed.** The step said that it read storage, and did not.

**Cause.** The program had the prefix already, and nothing took it off.

**Fix.** Every word of the command that leads into a changed environment loses the prefix.

**Test.** `TestAProgramOfAChangedEnvironmentLosesThePrefix`, seen to fail without the fix.
