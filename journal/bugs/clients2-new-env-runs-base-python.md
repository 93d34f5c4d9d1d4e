# A step in a new environment under conda's `envs` ran the base's Python
Case: `clients2-new-env-runs-base-python`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of launchers and clients.

**How it showed.** After `start`, a script made an environment and activated it. The step ran the base's packages, with exit 0.

**Cause.** A rank searched `PATH` through the cache anywhere in a known environment, and the new one was not in the snapshot.

**Fix.** With no flag it does so only in a known environment's own `bin`, which each step checks for changes. The step also says that the new environment is left on storage.

**Test.** `TestAnEnvironmentMadeInsideACachedOneIsNotPassedOver`, seen to fail without the fix.
