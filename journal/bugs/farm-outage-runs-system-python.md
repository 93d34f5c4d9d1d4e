# A step that began during an outage ran the system's Python

Case: `farm-outage-runs-system-python`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After `start`, storage gave errors for a few seconds. A step said that packages had been installed, ran `/usr/bin/python3` in place of the cached venv, and exited 0.

**Cause.** A failed `stat` gave the stamp of a missing directory, so the step left the cache. Its search of `PATH` then passed over the failing entry, as a shell does.

**Fix.** Only an answer can show an install. The search of `PATH` is left as it is, since right jobs have dead storage on theirs.

**Test.** `TestAStepKeepsItsCachedEnvironmentWhileStorageFailsOrStalls`.
