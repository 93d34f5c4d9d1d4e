# After `start`, a script's `run` on another node misses a mount that is lost on a third
Case: `verdict-far-script-run-misses-lost-mount`. Group: `verdict`. Status: open.

**Found by** an independent tester (a model) of the fix.

**How it showed.** That `run` exits 0. Only `stop` fails.

**Cause.** Away from the launcher's machine, only a `run` of a launcher asks the launcher at its end.

**Fix.** Not tried, for lack of time. The launcher's answer goes to every host, so to ask for each task of a farm would cost tasks times hosts. It needs a way to answer one host.

**Test.** `testbed/known/testdata/verdict-far-script-run-misses-lost-mount.sh` shows it.
